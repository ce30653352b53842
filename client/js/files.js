// The heads in the files that other programs leave, as docs/client.md lists them.
// Whatever else a file holds, such as an entry's index, is never part of a result.

import { bigEndian, concat, fromBase64, fromHex, toBase64 } from "./bytes.js";

const MAX_FILE = 16 << 20, MAX_DEPTH = 32;
// What a tlog-proof or a look-up of the go command has before its checkpoint.
const PREAMBLE = /^(?:c2sp\.org\/tlog-proof@|\d+\r?\n\S+ \S+ h1:)[^]*?\n\r?\n/;
const CHECKPOINT_START = /^[^\n]+\n\d+\r?\n\S{43}=\r?\n/;
// This matches once in each checkpoint, CT head and Sigsum tree head.
const SIGN_OF_A_HEAD = /\n\r?\n— |\\n\\n(?:—|\\u2014) |"tree_head_signature|\nsignature=/gi;
const CT_FIELDS = ["tree_size", "timestamp", "sha256_root_hash", "tree_head_signature"];

const signsIn = (text) => text.match(SIGN_OF_A_HEAD)?.length ?? 0;
const checkpointPart = (text) => (logs) => logs.openHeld(text);

function orUndefined(read) {
  try {
    return read();
  } catch {
    return undefined;
  }
}

const sigsumPart = (fields) => async (logs) => {
  const { size, root_hash: root, signature } = fields;
  if (!/^\d{1,20}$/.test(size) || !/^[0-9a-f]{64}$/i.test(root) || !/^[0-9a-f]{128}$/i.test(signature)) {
    throw new Error("a Sigsum tree head needs a size, and a root_hash and a signature in hex");
  }
  return logs.openDetached({ isSigsum: true, size: BigInt(size), root: toBase64(fromHex(root)), signature: fromHex(signature) });
};

const ctPart = (sth) => async (logs) => {
  const [size = 0, timestamp, root, signed] = CT_FIELDS.map((name) => sth[name]); // Some encoders leave out a 0.
  const signature = orUndefined(() => concat(bigEndian(timestamp, 8), fromBase64(signed)));
  if (!signature || !/^\d+$/.test(size) || !/^\S{44}$/.test(root)) throw new Error(`a CT head needs ${CT_FIELDS.join(", ")}`);
  return logs.openDetached({ size, root, signature });
};

function partsInJSON(value, depth = MAX_DEPTH) {
  if (typeof value === "string") {
    // Go programs write bytes in base64.
    const texts = [value, orUndefined(() => new TextDecoder().decode(fromBase64(value))) ?? ""];
    return texts.map((text) => text.replace(PREAMBLE, "")).filter((text) => CHECKPOINT_START.test(text)).map(checkpointPart);
  }
  if (typeof value !== "object" || value === null || depth === 0) return [];
  const inner = Object.values(value).flatMap((member) => partsInJSON(member, depth - 1));
  return "tree_head_signature" in value ? [ctPart(value), ...inner] : inner;
}

// A Number would round a long size or time.
const parseJSON = (text) => /^\s*[[{]/.test(text) && orUndefined(() => JSON.parse(text.replace(/("(?:tree_size|timestamp)"\s*:\s*)(\d{16,})/g, '$1"$2"')));

function partsInLines(lines) {
  const parts = [], startsCheckpoint = (at) => CHECKPOINT_START.test(lines.slice(at, at + 3).join("\n") + "\n");
  const signs = (at) => lines[at]?.startsWith("— ");
  for (let at = 0, sigsum; at < lines.length; at++) {
    const line = lines[at].trim(), json = parseJSON(line), [, field, value] = /^(size|root_hash|signature)=(.*)/.exec(line) ?? [];
    if (json) {
      partsInJSON(json).forEach((part) => parts.push(part));
    } else if (field) {
      // A field that comes again begins the next head.
      if (!sigsum || field in sigsum) parts.push(sigsumPart((sigsum = {})));
      sigsum[field] = value;
    } else if (startsCheckpoint(at)) {
      const start = at;
      for (at += 3; at < lines.length && !signs(at) && !startsCheckpoint(at); ) at++;
      while (signs(at)) at++;
      parts.push(checkpointPart(lines.slice(start, at--).join("\n")));
    } else if (CHECKPOINT_START.test(line.replaceAll("\\n", "\n"))) {
      parts.push(checkpointPart(line.replaceAll("\\n", "\n"))); // as rekor-monitor stores one
    }
  }
  return parts;
}

/** Gives {heads, error}: the distinct heads in a file's text that verify, and the error of a part that does not. */
export async function openFile(logs, text) {
  if (typeof text !== "string" || text.length > MAX_FILE) return { heads: [], error: new Error("want the text of a file of at most 16 MiB") };
  text = text.replace(/^\ufeff/, "");
  const json = parseJSON(text), parts = json ? partsInJSON(json) : partsInLines(text.split(/\r?\n/));
  // Only its signature shows that a text which looks like several parts is one head.
  const whole = await logs.openHeld(text.replace(PREAMBLE, "")).catch(() => null);
  const heads = new Map(whole ? [[whole.checkpoint, whole]] : []);
  let error, explained = 0;
  for (const open of parts) {
    await open(logs).then((head) => (heads.set(head.checkpoint, head), (explained += signsIn(head.checkpoint))), (refusal) => (error ??= whole ? undefined : refusal));
  }
  if (signsIn(text) > Math.max(explained, signsIn(whole?.checkpoint ?? ""))) error ??= new Error("the file holds something like a head, which cannot be read");
  if (heads.size === 0) error ??= new Error("the file holds no head");
  return { heads: [...heads.values()], error };
}
