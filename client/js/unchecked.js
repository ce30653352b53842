// The signature lines of a held head that no known key checks. One may be by the log's next key, so they
// are stored. Anybody can have added one as a mark, so they are never handed in.

import { utf8 } from "./bytes.js";

// This is room for two ML-DSA signatures, or dozens of others.
const MAX_UNCHECKED = 8 << 10;
const SIGNATURE_LINE = /^— ([^\0- \p{Cs}]+) ([A-Za-z0-9+/]{6,}={0,2})\n$/u;
const uncheckedLines = new WeakMap(); // by head

const linesOf = (note) => note.slice(note.lastIndexOf("\n\n") + 2).split("\n").filter(Boolean).map((line) => line + "\n");

function within(room, lines) {
  return [...new Set(lines)].filter((line) => {
    const { length } = utf8(line), fits = length <= room;
    if (fits) room -= length;
    return fits;
  });
}

export const asHeld = (head) => head.checkpoint + (uncheckedLines.get(head) ?? []).join("");

/** Is logs.openHeld, and keeps the note's other signature lines for asHeld. */
export async function openToHold(logs, note) {
  const head = await logs.openHeld(note);
  const isByListedKey = await logs.matcherOfLines(head.origin);
  const wanted = note.split(/[\r\n]/).map((line) => line.trim() + "\n").filter((line) => {
    const [, name, encoded] = SIGNATURE_LINE.exec(line.slice(0, MAX_UNCHECKED)) ?? [];
    return name && encoded.length % 4 === 0 && !isByListedKey(line.trimEnd()) && !isByWitness(head, name, encoded);
  });
  uncheckedLines.set(head, within(MAX_UNCHECKED, wanted));
  return head;
}

// A cosignature starts with seconds, which would date a look-up.
const isByWitness = ({ origin }, name, encoded) => atob(encoded).startsWith("\0\0\0", 4) && !origin.startsWith(name);

/** Gives a stored note with the lines of another of the same text too, or null if it lacks the other's first signature. */
export function joined(note, other) {
  const own = linesOf(note), [first, ...rest] = linesOf(other);
  if (!own.includes(first)) return null;
  return note + within(2 * MAX_UNCHECKED - own.join("").length, rest.filter((line) => !own.includes(line))).join("");
}
