// The keys of logs and auditors (c2sp.org/signed-note), on top of WebCrypto.
//
// A scheme's verify(message, signature, hash) gives null, or else the one spelling of
// the signature that all who hold it would agree on.

import { bigEndian, concat, equal, fromBase64, sha256, toBigInt, toHex, utf8 } from "./bytes.js";
import { mldsa44 } from "./mldsa.js";
import { SHA224, verifyECDSA224, verifyRSA224 } from "./sha224.js";

export const ED25519 = 1, ECDSA = 2, COSIGNATURE = 4, RFC6962 = 5, ML_DSA = 6;
const NAMED = 255, RSA_NAME = utf8("PKIX-RSA-PKCS#1v1.5");

const CURVE_ORDERS = {
  "P-256": 0xffffffff00000000ffffffffffffffffbce6faada7179e84f3b9cac2fc632551n,
  "P-384": 0xffffffffffffffffffffffffffffffffffffffffffffffffc7634d81f4372ddf581a0db248b0a77aecec196accc52973n,
  "P-521": 0x1fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffa51868783bf2f966b7fcc0148f709a5d03bb5c9b8899c47aebb6fb71e91386409n,
};
// Some signers of notes use these hashes, and others SHA-256 on any curve.
const CURVE_HASHES = { "P-384": "SHA-384", "P-521": "SHA-512" };
// These are told by their object identifiers.
const UNUSABLE = { "0609608648016503040312": "ML-DSA-65", "0609608648016503040313": "ML-DSA-87", "06032b6571": "Ed448", "06092a864886f70d01010a": "RSA-PSS" };
const TLS_ECDSA = 3;
const ML_DSA_SPKI = "30820532300b06096086480165030403110382052100";
const ED25519_SPKI = "302a300506032b6570032100", RSA_ALGORITHM = fromBase64("MA0GCSqGSIb3DQEBAQUA");
// Any text may stand around the block, and headers within it.
const PEM_BLOCK = /-----BEGIN (?:RSA )?PUBLIC KEY-----[ \t\r]*(?:\n[^\n:]*:[^\n]*)*([^-]*)-----END /;

const importKey = (format, bytes, algorithm) => crypto.subtle.importKey(format, bytes, algorithm, true, ["verify"]);

const verifyPlain = async (key, message, signature) => ((await crypto.subtle.verify(key.algorithm, key, signature, message)) ? signature : null);

export async function ed25519(bytes) {
  const key = await importKey("raw", bytes, "Ed25519");
  return { verify: (message, signature) => verifyPlain(key, message, signature) };
}

async function rsaScheme(der) {
  const keyFor = (hash) => importKey("spki", der, { name: "RSASSA-PKCS1-v1_5", hash }), usual = await keyFor("SHA-256");
  async function verify(message, signature, hash) {
    if (hash === SHA224) return (await verifyRSA224(usual, message, signature)) ? signature : null;
    return verifyPlain(hash ? await keyFor(hash) : usual, message, signature);
  }
  return { tlsAlgorithm: 1, verify };
}

const byteLength = (number) => Math.ceil(number.toString(16).length / 2);

function encodeDER(r, s) {
  const integer = (n) => concat([2, byteLength(2n * n)], bigEndian(n, byteLength(2n * n)));
  const body = concat(integer(r), integer(s));
  return concat(body.length < 128 ? [0x30, body.length] : [0x30, 0x81, body.length], body);
}

function decodeDER(der) {
  const start = der[1] === 0x81 ? 5 : 4, end = start + der[start - 1];
  return [toBigInt(der.subarray(start, end)), toBigInt(der.subarray(end + 2, end + 2 + der[end + 1]))];
}

/** Cuts what follows the two numbers of a CT head's ECDSA signature. Google's library ignores that, so a log could hide a fork behind it. */
export function withoutSpareBytes(signed) {
  const proper = signed.subarray(4);
  if (signed[1] !== TLS_ECDSA || !equal(signed.subarray(2, 4), bigEndian(proper.length, 2))) return signed;
  const der = encodeDER(...decodeDER(proper));
  return concat(signed.subarray(0, 2), bigEndian(der.length, 2), der);
}

function ecdsaScheme(key, order) {
  async function verify(message, der, hash = "SHA-256") {
    const [r, s] = decodeDER(der);
    if (r >= order || s >= order || !equal(encodeDER(r, s), der)) return null;
    const verifyPair = (key, s, hash) => crypto.subtle.verify({ name: "ECDSA", hash }, key, concat(...[r, s].map((n) => bigEndian(n, byteLength(order)))), message);
    if (!(await (hash === SHA224 ? verifyECDSA224(key, order, message, s, verifyPair) : verifyPair(key, s, hash)))) return null;
    return encodeDER(r, order - s < s ? order - s : s);
  }
  return { tlsAlgorithm: TLS_ECDSA, verify, ownHash: CURVE_HASHES[key.algorithm.namedCurve] };
}

async function spkiScheme(der) {
  for (const [namedCurve, order] of Object.entries(CURVE_ORDERS)) {
    const key = await importKey("spki", der, { name: "ECDSA", namedCurve }).catch(() => null);
    if (key) return ecdsaScheme(key, order);
  }
  const [, name = "this algorithm"] = Object.entries(UNUSABLE).find(([oid]) => toHex(der.subarray(0, 24)).includes(oid)) ?? [];
  return rsaScheme(der).catch(() => Promise.reject(new Error(`${name} is not supported; a key must be Ed25519, ML-DSA-44, ECDSA on P-256, P-384 or P-521, or RSA`)));
}

function mldsaScheme(material) {
  const isValid = mldsa44(material);
  return { verify: async (message, signature) => (isValid(message, signature) ? signature : null) };
}

// An Ed25519 cosignature starts with the time that it signs before the text.
const cosignedText = (scheme) => async (text, signature) =>
  (await scheme.verify(concat(utf8(`cosignature/v1\ntime ${toBigInt(signature.subarray(0, 8))}\n`), text), signature.subarray(8))) && signature;

const plainText = (scheme) => async (text, signature) => (await scheme.verify(text, signature)) ?? (scheme.ownHash ? scheme.verify(text, signature, scheme.ownHash) : null);

const SCHEMES = { [ED25519]: ed25519, [ECDSA]: spkiScheme, [COSIGNATURE]: ed25519, [RFC6962]: spkiScheme, [ML_DSA]: mldsaScheme };

export async function newKey(name, kind, material, id) {
  const isRSA = kind === NAMED && equal(material.subarray(0, RSA_NAME.length), RSA_NAME);
  if (!isRSA && !SCHEMES[kind]) throw new Error(`signature type ${kind} is not supported`);
  const digest = await sha256(material);
  id ??= kind === ECDSA ? digest : await sha256(utf8(name + "\n"), [kind], kind === RFC6962 ? digest : material);
  const scheme = await (isRSA ? rsaScheme(material.subarray(RSA_NAME.length)) : SCHEMES[kind](material));
  const irregularID = await sha256(utf8("treepollen irregular/1\n"), id.subarray(0, 4));
  const verifyText = (kind === COSIGNATURE ? cosignedText : plainText)(scheme);
  return { name, kind, verifyText, id: id.subarray(0, 4), irregularID: irregularID.subarray(0, 4), ...scheme };
}

// An RSA key in PKCS #1 is a long sequence that starts with an integer. All three lengths take two bytes.
function asSPKI(der) {
  const tagged = (tag, body) => concat([tag, 0x82], bigEndian(body.length, 2), body);
  return der[1] === 0x82 && der[4] === 2 ? tagged(0x30, concat(RSA_ALGORITHM, tagged(3, concat([0], der)))) : der;
}

// parseLogKey reads a note verifier key, or a DER public key in base64 or PEM. It gives each way
// in which the log may sign with it, with the usual one first.
export async function parseLogKey(log, text) {
  const note = /^([^+\s]+)\+([0-9a-f]{8})\+(\S+)$/i.exec(text.trim());
  if (note) {
    const material = fromBase64(note[3]);
    const key = await newKey(note[1], material[0], material.subarray(1));
    if (toHex(key.id) !== note[2].toLowerCase()) throw new Error(`${note[1]}: the key's ID is wrong`);
    if (key.kind === COSIGNATURE && !log.origin.startsWith(key.name)) throw new Error(`${key.name}: this is a witness's cosigning key`);
    return [key];
  }
  const der = asSPKI(fromBase64(PEM_BLOCK.exec(text)?.[1] ?? text));
  const [host, shard] = log.origin.split(" - "); // as Rekor v1 names its logs
  if (toHex(der).startsWith(ML_DSA_SPKI)) return [await newKey(host, ML_DSA, der.subarray(ML_DSA_SPKI.length / 2))];
  const isRSA = equal(der.subarray(4, 4 + RSA_ALGORITHM.length), RSA_ALGORITHM);
  const [kind, material] = toHex(der).startsWith(ED25519_SPKI) ? [ED25519, der.subarray(-32)] : isRSA ? [NAMED, concat(RSA_NAME, der)] : [ECDSA, der];
  const notes = await newKey(host, kind, material);
  if (shard || log.api === "rekor") return [notes, await newKey(host, kind, material, await sha256(der))];
  return kind === ED25519 ? [notes] : [await newKey(log.origin, RFC6962, der), notes];
}
