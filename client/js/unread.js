// Where one of several joined files ends is a guess. This search shares none of the guesses,
// so a wrong one gives an error, and loses no head in silence.

import { fromBase64, fromHex, toBase64, toHex } from "./bytes.js";

// This matches once in each checkpoint, CT head and Sigsum tree head.
const SIGN_OF_A_HEAD = /\n[ \t\r]*\n— |\\n\\n(?:—|\\u2014) |"tree_head_signature|\nsignature=/gi;
// This matches a checkpoint's size and root, also in a quotation, or the root of a CT head or of a Sigsum head.
const SPELLED_TREE = /[\r\n][ \t>#|]*(\d+)[ \t]*[\r\n][\s>#|]*([a-z0-9+/]{43}=)|sha256_root_hash"\s*:\s*"([a-z0-9+/]{43}=)|root_hash=([0-9a-f]{64})[^]{0,200}?signature=/gi;
// These match the lines of a checkpoint, whatever a program has put around each.
const ANY_SIGNATURE = /(?:—|\xe2\x80\x94|\\u2014) \S+ [A-Za-z0-9+/]{80,}/; // Prose has dashes too.
const ANY_TREE = /(?<!\d)(\d+)[ \t]*[\r\n]+(?![\r\n])[^\r\n]*?([A-Za-z0-9+/]{43}=)/g, ANY_ROOT = /[^A-Za-z0-9+/]()([A-Za-z0-9+/]{43}=)/g;
// This matches a whole line. A stranger's signature may be short, and look like a size or a root.
const BLANK_OR_SIGNATURE = /^[ \t]*(?:(?:—|\xe2\x80\x94|\\u2014) \S+ [A-Za-z0-9+/]+=*[ \t]*)?$/;
const JSON_ESCAPE = /(?<!\\)\\+([nrt/"]|u00[0-9a-fA-F]{2})/g;
const SHORTEST_ENCODED_HEAD = 128, SHORTEST_WRAPPED_LINE = 48;

export const signsIn = (text) => text.match(SIGN_OF_A_HEAD)?.length ?? 0;

// unwrapped joins each full line of wrapped base64 to the next. Whatever follows such a line still decodes.
const unwrapped = (text) => text.replace(/([A-Za-z0-9+/]+)(?:[ \t\r]*\n[ \t]*)?/g, (line, word) => (word.length >= 60 && word.length % 4 === 0 ? word : line));

const wordsIn = (text, shortest) => text.split(/[^A-Za-z0-9+/]+/).filter(({ length }) => length >= shortest);
const decoded = (word) => atob(word.slice(0, word.length & ~3));

function withoutLastSignatures(text) {
  const lines = text.split(/[\r\n]/);
  while (lines.length > 1 && BLANK_OR_SIGNATURE.test(lines.at(-1))) lines.pop();
  return lines.join("\n");
}

// The last tree before each signature counts, or else the last root. Those further up may be a proof's.
function plainMentions(text) {
  const signed = text.split(ANY_SIGNATURE).slice(0, -1).map(withoutLastSignatures)
    .map((before) => [...before.matchAll(ANY_TREE)].at(-1) ?? [...before.matchAll(ANY_ROOT)].at(-1));
  return [...text.matchAll(SPELLED_TREE), ...signed.filter(Boolean)]
    .map(([, size = "", note, ct, hex]) => ({ size: size.replace(/^0+(?=\d)/, ""), root: toBase64(hex ? fromHex(hex) : fromBase64(note ?? ct)) }));
}

// wrappedMentions reads all long words as one run of base64, which may start anywhere.
function wrappedMentions(text) {
  const run = wordsIn(text, SHORTEST_WRAPPED_LINE).join("");
  return [0, 1, 2, 3].map((start) => decoded(run.slice(start)))
    .filter((bytes) => bytes.includes("\n\xe2\x80\x94 ") || bytes.includes("root_hash")).flatMap(plainMentions);
}

// mentionsIn gives the trees that a text spells, also behind JSON's escapes, UTF-16 and base64. Only a checkpoint's has a size.
function mentionsIn(raw) {
  const text = raw.replaceAll("\0", "").replace(JSON_ESCAPE, (_, name) => JSON.parse(`"\\${name}"`));
  const encoded = wordsIn(unwrapped(text), SHORTEST_ENCODED_HEAD).flatMap((word) => mentionsIn(decoded(word)));
  return [...plainMentions(text), ...wrappedMentions(text), ...encoded];
}

/** Names the first root that a text spells, and none of the heads that were read from it. */
export function unreadRoot(text, heads) {
  const known = new Set(heads.flatMap(({ checkpoint }) => mentionsIn(checkpoint)).flatMap(({ size, root }) => [size + root, root]));
  const unread = mentionsIn(text).find(({ size, root }) => !known.has(size + root));
  return unread && `${unread.root} (${toHex(fromBase64(unread.root))})`;
}
