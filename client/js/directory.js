// The signed directory, by the rules of docs/directory.md.

import { fromBase64, sha256, toBase64, toHex, utf8 } from "./bytes.js";
import { isJoint, signedBy } from "./keepers.js";

const SIGNATURE = "# treepollen directory signature: ", HANDOVER = "# treepollen keeper hand-over: ";
const SHARDS = "\n[shards]\n", SIGNED_AT = "# Signed at ";
const DELTA = "# treepollen directory changes\n", WORTH_DELTA = 8 << 10;
const MAX_HANDOVERS = 16, MAX_SIZE = 2 << 20;

// A group's signature covers the shards through their hash.
async function covered(body, signature) {
  const at = body.indexOf(SHARDS);
  if (at < 0 || !isJoint(signature)) return body;
  const short = body.slice(0, at), hash = toHex(await sha256(utf8(body.slice(at + SHARDS.length))));
  return short.includes(`\nshards_hash = '${hash}'\n`) ? short : body;
}

// A regular expression would take hours over a stranger's long run of spaces.
function trimEnd(line) {
  let end = line.length;
  while (end > 0 && " \t\r".includes(line[end - 1])) end--;
  return line.slice(0, end);
}

// Hand-overs name a key in its one spelling. One that was read from a file ends in a newline.
export function keeperKey(text) {
  if (!/^[A-Za-z0-9+/]{43}=?$/.test(String(text).trim())) throw new Error("the keeper's key must be 32 bytes in base64");
  return toBase64(fromBase64(String(text).trim()));
}

// Of two editions under one serial, nodes take the one with more hand-overs, or else the later signed.
export function supersedes(next, old) {
  const time = ({ signedAt = "" }) => signedAt.replace(/[.Z]/g, ""); // With no zeros at their ends, these sort as texts.
  if (next.serial !== old.serial) return next.serial > old.serial;
  return next.handovers !== old.handovers ? next.handovers > old.handovers : time(next) > time(old);
}

export const queryForNewer = ({ serial, signedAt }) => `?after=${serial}` + (signedAt ? `&signed=${encodeURIComponent(signedAt)}` : "");

export const queryForDelta = (old) => queryForNewer(old) + (old.signed.length >= WORTH_DELTA ? "&changes=1" : "");
export const isDelta = (answer) => answer.startsWith(DELTA);

/** Gives the edition that a node's changes make of the old one, or throws. Nothing of it is verified. */
export function applyDelta(old, answer) {
  const lines = old.signed.split("\n").filter(Boolean);
  let signed = "";
  for (const line of answer.slice(DELTA.length).split("\n").filter(Boolean)) {
    const [, start, count] = /^=(\d{1,9}) (\d{1,9})$/.exec(line)?.map(Number) ?? [];
    if (signed.length > MAX_SIZE || (line[0] !== "+" && !(count > 0 && start + count <= lines.length))) throw new Error("the changes do not fit the directory");
    signed += (line[0] === "+" ? line.slice(1) : lines.slice(start, start + count).join("\n")) + "\n";
  }
  return signed;
}

/** Verifies a directory that `keeper`, or a key that it handed over to, has signed; or throws. The result's `signed` has nothing that a carrier added. */
export async function openDirectory(signed, keeper) {
  const [first = "", ...lines] = signed.replace(/^\ufeff/, "").split("\n").map(trimEnd).filter(Boolean);
  if (!first.startsWith(SIGNATURE)) throw new Error("not a signed directory");
  const handovers = lines.filter((line) => line.startsWith(HANDOVER));
  keeper = keeperKey(keeper);
  for (const line of handovers.slice(0, MAX_HANDOVERS)) {
    const [from, to, signature] = line.slice(HANDOVER.length).split(" ");
    if (from === keeper && (await signedBy(from, `treepollen keeper hand-over\n${to}`, fromBase64(signature)))) keeper = to;
  }
  const body = lines.map((line) => (line[0] === "[" ? "\n" : "") + line + "\n").join("");
  const signature = fromBase64(first.slice(SIGNATURE.length));
  if (!(await signedBy(keeper, `treepollen directory\n${await covered(body, signature)}`, signature))) {
    throw new Error("the directory was changed after signing, or signed by another keeper or too few");
  }
  const { version, serial, quorum, log, node, signed_at } = parseTables(lines);
  const signedAt = lines.findLast((line) => line.startsWith(SIGNED_AT))?.slice(SIGNED_AT.length) ?? signed_at;
  if (version !== 1n) throw new Error(`the directory has version ${version}, but this client reads version 1`);
  // A leaving node is listed only so that it can hand over to its peers.
  const withRole = (role) => node.filter((entry) => entry.role === role && !entry.leaving);
  const tidy = `${SIGNATURE}${toBase64(signature)}\n${body}`;
  return { signed: tidy, keeper, serial, signedAt, handovers: handovers.length, quorum: Number(quorum ?? 0), logs: log, relays: withRole("relay"), auditors: withRole("auditor") };
}

// parseTables reads only as much TOML as `treepollen directory sign` writes: one value a line.
function parseTables(lines) {
  const top = { log: [], node: [] };
  let table = top;
  for (const line of lines) {
    const field = /^(\w+) = (.*)$/s.exec(line);
    if (field) table[field[1]] = parseValue(field[2]);
    else if (line[0] === "[") table = {};
    if (line === "[[log]]" || line === "[[node]]") top[line.slice(2, -2)].push(table);
  }
  return top;
}

function parseValue(text) {
  if (/^\d+$/.test(text)) return BigInt(text);
  const strings = (text.match(/'[^']*'|"(?:[^"\\]|\\.)*"/g) ?? []).map((s) => (s[0] === "'" ? s.slice(1, -1) : JSON.parse(s)));
  return text[0] === "[" ? strings : (strings[0] ?? text === "true");
}
