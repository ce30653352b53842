// Heads, cosignatures, proofs and evidence, by the rules of docs/formats.md.
// Sizes are BigInt. Hashes are base64, in its one standard spelling.

import { bigEndian, concat, equal, fromBase64, sha256, toBase64, toBigInt, toHex, utf8 } from "./bytes.js";
import { COSIGNATURE, ED25519, ML_DSA, RFC6962, newKey, parseLogKey } from "./keys.js";
import { SHA224 } from "./sha224.js";

const EMPTY_ROOT = "47DEQpj8HBSa+/TImW+5JCeuQeRkm5NMpJWZG3hSuFU=";
const MAX_REPEATS = 3, MAX_KEPT_LINES = 4, MAX_PROOF = 128, SIGNATURE_BYTES = 64 << 10, MAX_HELD = 16 << 20;
// An outsized head is taken only within evidence.
const ORDINARY = { bits: 62n, bytes: 64 << 10 }, OUTSIZED = { bits: 64n, bytes: 1 << 20 };
// MD5 and SHA-1 would let a stranger move a signature to another head.
const TLS_SHA256 = 4, CT_HASHES = { 3: SHA224, [TLS_SHA256]: "SHA-256", 5: "SHA-384", 6: "SHA-512" };
const NOT_TEXT = /[\0-\t\v-\x1f\p{Cs}]/u;

function hashOf(text) {
  // atob takes more spellings than relays do, and a log could hide a fork in one.
  if (!/^[A-Za-z0-9+/]{43}=$/.test(text)) throw new Error("a hash must be 32 bytes in standard base64");
  return toBase64(fromBase64(text));
}

// With no newline inside, no CR can be signed.
const tidy = (raw) => raw.trim().replaceAll(raw.trim().includes("\n") ? "\r\n" : "\r", "\n") + "\n";

// A copy from a terminal may have spaces at its lines' ends. The look-behind keeps a long run of them cheap.
const unpadded = (note) => note.replace(/(?<! ) +\n/g, "\n");

// possibleSignatures decodes each distinct word of base64 that could be a key ID with a signature, and cuts the ID off.
function possibleSignatures(unsigned) {
  const words = unsigned.split(/[^A-Za-z0-9+/]+/).filter(({ length }) => length >= 44 && length <= 4096 && length % 4 !== 1);
  return [...new Set(words)].map((word) => fromBase64(word).subarray(4));
}

function splitNote(raw, limits = ORDINARY) {
  const note = tidy(raw);
  const end = note.lastIndexOf("\n\n");
  if (end < 0 || note.length > limits.bytes + SIGNATURE_BYTES || NOT_TEXT.test(note)) throw new Error("not a signed checkpoint");
  return { text: note.slice(0, end + 1), lines: note.slice(end + 2, -1).split("\n") };
}

const signatureLine = (name, id, signature) => `— ${name} ${toBase64(concat(id, signature))}\n`;

// signaturesBy gives the distinct signatures in lines that name the key.
function signaturesBy(key, lines, id = key.id) {
  const prefix = `— ${key.name} `;
  return [...new Set(lines)].filter((line) => line.startsWith(prefix)).map((line) => fromBase64(line.slice(prefix.length)))
    .filter((bytes) => equal(bytes.subarray(0, 4), id)).map((bytes) => bytes.subarray(4));
}

// wrap spells a signed text that is not UTF-8, or has control characters, as an irregular head does. It gives null for any other.
function wrap(bytes) {
  const text = new TextDecoder("utf-8", { ignoreBOM: true }).decode(bytes), [origin, size, root] = text.split("\n", 3);
  if ((!NOT_TEXT.test(text) && equal(utf8(text), bytes)) || !text.endsWith("\n") || !/^0*\d{1,20}$/.test(size)) return null;
  return `${origin}\n${BigInt(size)}\n${hashOf(root.replaceAll("\r", ""))}\n${toBase64(bytes)}\n`;
}

// verifyIrregular is verifyHead for a line with a key's irregular ID.
function verifyIrregular(key, head, signature) {
  if (!signsText(key)) return verifyHead(key, head, signature);
  const signed = fromBase64(head.text.split("\n")[3]);
  return wrap(signed) === head.text ? key.verifyText(signed, signature) : null;
}

// Other keys sign the tree, but neither its spelling nor any extension line.
const signsText = ({ kind }) => kind !== RFC6962 && kind !== ML_DSA;

// The canonical order of keys, which never follows the order in which they are listed.
const rankOf = ({ kind }) => ({ [RFC6962]: 0, [COSIGNATURE]: 2, [ML_DSA]: 3 })[kind] ?? 1;
const placeOf = (key) => toHex(concat([rankOf(key)], key.id, utf8(key.name)));
const compareKeys = (a, b) => (placeOf(a) < placeOf(b) ? -1 : 1);

// verifySubtree checks the CosignedSubtree of c2sp.org/tlog-cosignature, for a whole tree.
async function verifySubtree(key, { origin, size, root }, signature) {
  const counted = (text) => concat([utf8(text).length], utf8(text)), time = signature.subarray(0, 8);
  const message = concat(utf8("subtree/v1\n\0"), counted(key.name), time, counted(origin), bigEndian(0, 8), bigEndian(size, 8), fromBase64(root));
  return (await key.verify(message, signature.subarray(8))) && signature;
}

async function verifyHead(key, head, signature) {
  if (key.kind === ML_DSA) return verifySubtree(key, head, signature);
  if (key.kind !== RFC6962) return key.verifyText(utf8(head.text), signature);
  // Such a signature covers a time, the size and the root, so nothing else may be in the text.
  const header = (proper) => concat([signature[8], key.tlsAlgorithm], bigEndian(proper.length, 2));
  const time = signature.subarray(0, 8), proper = signature.subarray(12), hash = CT_HASHES[signature[8]];
  if (!hash || head.text.split("\n").length > 4 || !equal(signature.subarray(8, 12), header(proper))) return null;
  const canonical = await key.verify(concat([0, 1], time, bigEndian(head.size, 8), fromBase64(head.root)), proper, hash);
  return canonical && concat(time, header(canonical), canonical);
}

/** A set of logs, each given as in a logs file: {origin, key, keys, api}. */
export class Logs {
  #configs;
  #keys = new Map();

  constructor(configs) {
    this.#configs = new Map(configs.map((log) => [log.origin, log]));
  }

  /** Gives the entry of the log with this origin. */
  entry(origin) {
    return this.#configs.get(origin);
  }

  /** Gives the origins of all logs. */
  origins() {
    return [...this.#configs.keys()];
  }

  async #keysOf(origin) {
    const log = this.#configs.get(origin);
    if (!log) throw new Error("no known log has this origin");
    if (!this.#keys.has(origin)) {
      const ways = await Promise.all([log.key, ...(log.keys ?? [])].filter(Boolean).map((text) => parseLogKey(log, text)));
      const all = [...ways.map(([usual]) => usual), ...ways.flatMap(([, ...other]) => other)];
      const keys = all.filter((key) => key === all.find(({ name, id }) => name === key.name && equal(id, key.id)));
      this.#keys.set(origin, keys.sort(compareKeys));
    }
    return this.#keys.get(origin);
  }

  /** Gives a function that tells whether a signature line names a key of this log. */
  async matcherOfLines(origin) {
    const keys = await this.#keysOf(origin);
    return (line) => keys.some((key) => [key.id, key.irregularID].some((id) => signaturesBy(key, [line], id).length > 0));
  }

  /** Is open for a head that you hold. Nothing after the last blank line is signed, so any signature there that verifies counts. */
  async openHeld(raw) {
    try {
      return await this.open(raw);
    } catch (refusal) {
      // The log may have signed the very bytes that tidying changes.
      for (const note of new Set([tidy(raw), raw.trim() + "\n", unpadded(tidy(raw))])) {
        const head = await this.#findSignature(note).catch(() => null);
        if (head) return head;
      }
      throw refusal;
    }
  }

  async #findSignature(note) {
    const text = note.slice(0, note.lastIndexOf("\n\n") + 1);
    if (note.length > MAX_HELD || text.length > ORDINARY.bytes + SIGNATURE_BYTES) return null;
    const keys = await this.#keysOf(text.split("\n", 1)[0]), signatures = possibleSignatures(note.slice(text.length)), wrapped = wrap(utf8(text));
    for (const key of keys) {
      for (const signature of signatures) {
        // A stored irregular head is wrapped already, and has the next key's usual line.
        for (const id of wrapped ? ["irregularID"] : ["id", "irregularID"]) {
          const head = await this.#openUnnamed(wrapped ?? text, key, id, signature).catch(() => null);
          if (head) return head;
        }
      }
    }
    return null;
  }

  /** Verifies a head whose signature does not name its key: one of Sigsum, or a CT head in JSON. */
  async openDetached({ size, root, signature, isSigsum }) {
    for (const { origin, api } of this.#configs.values()) {
      if (isSigsum && api !== "sigsum" && !origin.startsWith("sigsum.org/v1/tree/")) continue;
      for (const key of await this.#keysOf(origin).catch(() => [])) {
        if (key.kind !== (isSigsum ? ED25519 : RFC6962)) continue;
        const head = await this.#openUnnamed(`${origin}\n${size}\n${root}\n`, key, "id", signature).catch(() => null);
        if (head) return head;
      }
    }
    throw new Error(`the signature verifies under the key of no known ${isSigsum ? "Sigsum" : "CT"} log`);
  }

  // It prefers the origin's name if the key is listed under that too. A reader with a bare key or a policy knows no other.
  async #openUnnamed(text, key, id, signature) {
    const under = (key) => this.open(`${text}\n${signatureLine(key.name, key[id], signature)}`), head = await under(key);
    if (key.name === head.origin) return head;
    const others = (await this.#keysOf(head.origin)).filter(({ name, kind }) => name === head.origin && kind === key.kind);
    return Promise.any(others.map(under)).catch(() => head);
  }

  /** Verifies a checkpoint, or throws. The result's `checkpoint` is its canonical form. */
  async open(note, { outsized = false } = {}) {
    const limits = outsized ? OUTSIZED : ORDINARY, { text, lines } = splitNote(note, limits);
    const [origin, size, root] = text.split("\n");
    if (!/^\d+$/.test(size) || BigInt(size) >= 2n ** limits.bits) throw new Error(`line 2 must be a size below 2^${limits.bits}`);
    const head = { origin, size: BigInt(size), root: hashOf(root), text };
    if (head.size === 0n && head.root !== EMPTY_ROOT) throw new Error("a tree of size 0 must have the root of the empty tree");
    const keys = await this.#keysOf(origin), named = (lines, id) => keys.flatMap((key) => signaturesBy(key, lines, key[id]).map((signature) => ({ key, signature })));
    const regular = named(lines, "id"), own = regular.length > 0 ? regular : named(lines.slice(0, 1), "irregularID");
    if (own.length === 0) throw new Error("no signature line names a known key of this log");
    if (own.length - new Set(own.map(({ key }) => key)).size > MAX_REPEATS) throw new Error(`at most ${MAX_REPEATS} of a head's signatures may repeat a key of its log`);
    let kept, keptLines = 1;
    for (const [i, { key, signature }] of own.entries()) {
      const canonical = await (own === regular ? verifyHead : verifyIrregular)(key, head, signature);
      if (!canonical) throw new Error("the log's signature does not verify");
      // Anyone could hide a mark in what is not signed.
      const signed = signsText(key) ? text : `${origin}\n${head.size}\n${head.root}\n`;
      const irregular = key.kind === RFC6962 ? canonical[8] !== TLS_SHA256 : signsText(key) && own !== regular; // Such a line stands alone.
      const line = signatureLine(key.name, irregular ? key.irregularID : key.id, canonical);
      if (i === 0) [kept, head.checkpoint] = [irregular ? null : signed, `${signed}\n${line}`];
      else if (keptLines < MAX_KEPT_LINES && !irregular && key !== own[i - 1].key && kept && (signed === kept || !signsText(key)) && utf8(head.checkpoint + line).length <= ORDINARY.bytes) {
        head.checkpoint += line;
        keptLines++;
      }
    }
    if (utf8(head.checkpoint).length > limits.bytes) throw new Error("the head is too large for the network to carry");
    return head;
  }
}

/** Reports whether a checkpoint has a head's size and root, in any spelling. */
export function hasTree(checkpoint, head) {
  const [, size, root] = /^.*\n(\d+)\n([A-Za-z0-9+/]{43}=)\n/.exec(checkpoint) ?? [];
  return Boolean(size) && BigInt(size) === head.size && hashOf(root) === head.root;
}

/** Spells a head for a hand-in, where a line with one tab stands for a blank line that the log signed. */
export const inSeries = ({ checkpoint }) => {
  const end = checkpoint.lastIndexOf("\n\n") + 1;
  return checkpoint.slice(0, end).replace(/\n(?=\n)/g, "\n\t") + checkpoint.slice(end);
};

/** Reports whether `need` of the auditors, each {name, key}, have cosigned the head in a note. */
export async function cosigned(note, auditors, need) {
  const { text, lines } = splitNote(note);
  const valid = new Set(); // of keys, since a cosignature does not cover its name
  for (const auditor of auditors) {
    if (valid.size >= need || !note.includes(`— ${auditor.name} `)) continue;
    const key = await newKey(auditor.name, COSIGNATURE, fromBase64(auditor.key));
    const [signature] = signaturesBy(key, lines);
    if (signature && (await key.verifyText(utf8(text), signature))) valid.add(auditor.key);
  }
  return need > 0 && valid.size >= need;
}

/** Reports whether an RFC 6962 proof makes one tree, {size, root}, a prefix of another. */
export async function consistent(from, to, proof) {
  if (!Array.isArray(proof) || proof.length > MAX_PROOF || from.size > to.size) return false;
  if (from.size === 0n && from.root !== EMPTY_ROOT) return false;
  if (from.size === to.size) return proof.length === 0 && from.root === to.root;
  if (from.size === 0n) return proof.length === 0;
  const parent = async (left, right) => toBase64(await sha256([1], fromBase64(left), fromBase64(right)));
  let rest;
  try {
    rest = proof.map(hashOf);
  } catch {
    return false;
  }
  // Climb from the old tree's last complete subtree, which a proof leaves out if it is the whole tree.
  let node = from.size - 1n, last = to.size - 1n;
  for (; node & 1n; node >>= 1n) last >>= 1n;
  let oldRoot = node === 0n ? from.root : rest.shift(), newRoot = oldRoot;
  for (; last > 0n; node >>= 1n, last >>= 1n) {
    if (node === last && !(node & 1n)) continue; // no sibling at this level
    const sibling = rest.shift();
    if (!sibling) return false;
    if (node & 1n) oldRoot = await parent(sibling, oldRoot);
    newRoot = await (node & 1n ? parent(sibling, newRoot) : parent(newRoot, sibling));
  }
  return rest.length === 0 && oldRoot === from.root && newRoot === to.root;
}

/** Is JSON.parse, but leaves a size that a Number would round as a string. */
export const parseJSON = (text) => JSON.parse(text.replace(/^\ufeff/, "").replace(/("size"\s*:\s*)(\d{16,})/g, '$1"$2"'));

/** Verifies one evidence object, or its JSON, or throws. The result's `json` is for `treepollen verify`. */
export async function verifyEvidence(logs, input) {
  const claim = typeof input === "string" ? parseJSON(input) : input;
  if ((claim.version || 1) !== 1 || ![claim.heads, claim.roots, claim.proofs].every((pair) => Array.isArray(pair) && pair.length === 2)) {
    throw new Error("not an evidence object of version 1");
  }
  const heads = await Promise.all(claim.heads.map((note) => logs.open(note, { outsized: true })));
  if (!claim.size) throw new Error('"size" is missing, null or 0');
  if (String(claim.size).length > 20) throw new Error("the size is too large");
  const size = BigInt(claim.size), roots = claim.roots.map(hashOf), proofs = claim.proofs.map((proof) => (proof ?? []).map(hashOf));
  if (size < 1n || roots[0] === roots[1]) throw new Error("the roots do not differ");
  for (const [i, head] of heads.entries()) {
    if (head.origin !== claim.origin) throw new Error(`heads[${i}] is of another log`);
    if (!(await consistent({ size, root: roots[i] }, head, proofs[i]))) throw new Error(`roots[${i}] is not shown to be part of heads[${i}]`);
  }
  const rest = JSON.stringify({ origin: claim.origin, heads: heads.map((head) => head.checkpoint), roots, proofs });
  return { origin: claim.origin, size, heads, json: `{"size":${size},${rest.slice(1)}` };
}
