// The signature of one keeper or of a group, by the rules of docs/keepers.md.

import { concat, equal, fromBase64, sha256, utf8 } from "./bytes.js";
import { ed25519 } from "./keys.js";

const GROUP = utf8("treepollen keepers\n");
const KEY_SIZE = 32, SIGNATURE_SIZE = 64, SHARE_SIZE = 1 + SIGNATURE_SIZE;

const verifies = async (key, message, signature) => (await (await ed25519(key)).verify(message, signature)) !== null;

export const isJoint = (signature) => signature.length > SIGNATURE_SIZE;

export async function signedBy(keeper, text, signature) {
  const key = fromBase64(keeper);
  if (!isJoint(signature)) return verifies(key, utf8(text), signature);
  const [needed, members] = signature, roster = signature.subarray(0, 2 + members * KEY_SIZE), shares = signature.subarray(roster.length);
  if (!equal(key, await sha256(GROUP, roster)) || needed === 0 || shares.length !== needed * SHARE_SIZE) return false;
  const message = concat(GROUP, key, await sha256(utf8(text)));
  for (let at = 0, last = -1; at < shares.length; last = shares[at], at += SHARE_SIZE) {
    const index = shares[at], member = roster.subarray(2 + index * KEY_SIZE).subarray(0, KEY_SIZE);
    if (index <= last || index >= members || !(await verifies(member, message, shares.subarray(at + 1, at + SHARE_SIZE)))) return false;
  }
  return true;
}
