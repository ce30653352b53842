// The heads in the files that other programs leave, as docs/client.md lists them.
// Whatever else a file holds, such as an entry's index, is never part of a result.

import { bigEndian, concat, fromBase64, fromHex, toBase64 } from "./bytes.js";
import { withoutSpareBytes } from "./keys.js";
import { asHeld, openToHold } from "./unchecked.js";
import { signsIn, unreadRoot } from "./unread.js";

const MAX_FILE = 16 << 20, MAX_DEPTH = 32;
// What a tlog-proof or a look-up of the go command has before its checkpoint.
const PREAMBLE = /^(?:c2sp\.org\/tlog-proof@|\d+\r?\n\S+ \S+ h1:)[^]*?\n\r?\n/;
const CHECKPOINT_START = /^[^\n]+\n\d+\r?\n\S{43}=\r?\n/;
const CT_FIELDS = ["tree_size", "timestamp", "sha256_root_hash", "tree_head_signature"];

const checkpointPart = (text) => (logs) => openToHold(logs, text);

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
  const signature = orUndefined(() => concat(bigEndian(timestamp, 8), withoutSpareBytes(fromBase64(signed))));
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

// endOfJSON gives the place after the bracket that closes the one at start, or after the first character that no JSON has there.
function endOfJSON(text, start) {
  let at = start;
  for (let depth = 0, quoted = false; at < text.length; at++) {
    const c = text[at];
    if (c === '"') quoted = !quoted;
    else if (quoted && c === "\\") at++;
    else if (!quoted && "[{".includes(c)) depth++;
    else if (!quoted && "]}".includes(c)) depth--;
    else if (quoted ? c === "\n" : !/[\s\w,:.+-]/.test(c)) break;
    if (depth === 0) break;
  }
  return at + 1;
}

// partsIn reads each JSON value that starts a line or follows another, and the lines between them.
function partsIn(text) {
  const parts = [], opening = /[ \t\r\ufeff]*[[{]/y;
  let read = 0, broken = 0;
  for (let at = 0; at < text.length; ) {
    opening.lastIndex = at;
    const start = opening.test(text) ? opening.lastIndex - 1 : -1, nextLine = () => text.indexOf("\n", at) + 1 || text.length;
    // Within broken JSON only single lines count, or else each would be scanned to its end.
    const end = start < 0 || start < broken - 1 ? nextLine() : endOfJSON(text, start), json = start >= 0 && parseJSON(text.slice(start, end));
    if (json) {
      parts.push(partsInLines(text.slice(read, at)), partsInJSON(json));
      read = at = end;
    } else {
      [broken, at] = [Math.max(broken, end), nextLine()];
    }
  }
  return [...parts, partsInLines(text.slice(read))].flat();
}

function partsInLines(text) {
  const lines = text.trimStart().split(/\r?\n\ufeff?/);
  const parts = [], startsCheckpoint = (at) => CHECKPOINT_START.test(lines.slice(at, at + 3).join("\n") + "\n");
  const signs = (at) => lines[at]?.startsWith("— ");
  for (let at = 0, sigsum; at < lines.length; at++) {
    const line = lines[at].trim(), [, field, value] = /^(size|root_hash|signature)=(.*)/.exec(line) ?? [];
    if (field) {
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

function cutBeforeOrigin(logs, line) {
  const origin = logs.origins().reduce((longest, next) => (line.endsWith(next) && next.length > longest.length ? next : longest), "");
  return origin ? `${line.slice(0, -origin.length).trimEnd()}\n${origin}` : line;
}

// mended undoes what saving and joining do to files: spaces at the ends of lines, and no newline at the end of
// a checkpoint, a Sigsum proof or rekor-monitor's file. A log may have signed such bytes, so it is only a second reading.
const mended = (logs, text) => text
  .replace(/(?<![ \t\r])[ \t\r]+\n/g, "\n")
  .replace(/^— .*(?=\n\d+\n\S{43}=\n)/gm, (line) => cutBeforeOrigin(logs, line))
  .replace(/^(— \S+ [A-Za-z0-9+/]+)(?:(=+)[ \t\r]*(?=[^= \t\r\n])|[ \t\r]*(?=[{[\ufeff]|c2sp\.org\/tlog-proof@))/gm, "$1$2\n")
  .replace(/^((?:node|root)_hash=[0-9a-f]{64}|(?:signature=|cosignature=[0-9a-f]+ \d+ )[0-9a-f]{128}) */gim, "$1\n")
  .replace(/(\\n— [^\s\\]+ [A-Za-z0-9+/=]+\\n) *(?=[^ —"\\\n])/g, "$1\n");

async function readExactly(logs, text) {
  // Only its signature shows that a text which looks like several parts is one head.
  const whole = await openToHold(logs, text.replace(PREAMBLE, "")).catch(() => null);
  const heads = whole ? [whole] : [];
  let error, explained = 0;
  for (const open of partsIn(text)) {
    await open(logs).then((head) => (heads.push(head), (explained += signsIn(head.checkpoint))), (refusal) => (error ??= whole ? undefined : refusal));
  }
  const root = unreadRoot(text, heads), passedOver = "the file holds something like a head, which cannot be read";
  if (root) error ??= new Error(`${passedOver}: give the part with the root ${root} as a file of its own`);
  if (signsIn(text) > Math.max(explained, signsIn(whole?.checkpoint ?? ""))) error ??= new Error(passedOver);
  if (heads.length === 0) error ??= new Error("the file holds no head");
  return { heads, error };
}

/** Gives {heads, error}: the distinct heads in a file's text that verify, and the error of a part that does not. */
export async function openFile(logs, text) {
  if (typeof text !== "string" || text.length > MAX_FILE) return { heads: [], error: new Error("want the text of a file of at most 16 MiB") };
  text = text.replace(/^\ufeff/, "");
  const exact = await readExactly(logs, text), tidy = exact.error ? mended(logs, text) : text, second = tidy === text ? exact : await readExactly(logs, tidy);
  const distinct = new Map();
  for (const head of [...exact.heads, ...second.heads]) {
    const twin = distinct.get(head.checkpoint);
    if (!twin || asHeld(head).length > asHeld(twin).length) distinct.set(head.checkpoint, head);
  }
  return { heads: [...distinct.values()], error: second.error && exact.error };
}
