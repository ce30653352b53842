// The keys of logs and auditors (c2sp.org/signed-note), on top of WebCrypto.
//
// A scheme's verify(message, signature, hash) gives null, or else the one spelling of
// the signature that all who hold it would agree on.

import { bigEndian, concat, equal, fromBase64, sha256, toBigInt, toHex, utf8 } from "./bytes.js";

export const ED25519 = 1, ECDSA = 2, COSIGNATURE = 4, RFC6962 = 5;

const CURVE_ORDERS = {
  "P-256": 0xffffffff00000000ffffffffffffffffbce6faada7179e84f3b9cac2fc632551n,
  "P-384": 0xffffffffffffffffffffffffffffffffffffffffffffffffc7634d81f4372ddf581a0db248b0a77aecec196accc52973n,
  "P-521": 0x1fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffa51868783bf2f966b7fcc0148f709a5d03bb5c9b8899c47aebb6fb71e91386409n,
};
const ED25519_SPKI = "302a300506032b6570032100";

const importKey = (format, bytes, algorithm) => crypto.subtle.importKey(format, bytes, algorithm, false, ["verify"]);

const verifyPlain = async (key, message, signature) => ((await crypto.subtle.verify(key.algorithm, key, signature, message)) ? signature : null);

export async function ed25519(bytes) {
  const key = await importKey("raw", bytes, "Ed25519");
  return { verify: (message, signature) => verifyPlain(key, message, signature) };
}

async function rsaScheme(der) {
  const keyFor = (hash) => importKey("spki", der, { name: "RSASSA-PKCS1-v1_5", hash }), usual = await keyFor("SHA-256");
  return { tlsAlgorithm: 1, verify: async (message, signature, hash) => verifyPlain(hash ? await keyFor(hash) : usual, message, signature) };
}

const byteLength = (number) => Math.ceil(number.toString(16).length / 2);

function encodeDER(r, s) {
  const integer = (n) => concat([2, byteLength(2n * n)], bigEndian(n, byteLength(2n * n)));
  const body = concat(integer(r), integer(s));
  return concat(body.length < 128 ? [0x30, body.length] : [0x30, 0x81, body.length], body);
}

function ecdsaScheme(key, order) {
  async function verify(message, der, hash = "SHA-256") {
    const start = der[1] === 0x81 ? 5 : 4, end = start + der[start - 1];
    const r = toBigInt(der.subarray(start, end)), s = toBigInt(der.subarray(end + 2));
    if (r >= order || s >= order || !equal(encodeDER(r, s), der)) return null;
    const pair = concat(bigEndian(r, byteLength(order)), bigEndian(s, byteLength(order)));
    if (!(await crypto.subtle.verify({ name: "ECDSA", hash }, key, pair, message))) return null;
    return encodeDER(r, order - s < s ? order - s : s);
  }
  return { tlsAlgorithm: 3, verify };
}

async function spkiScheme(der) {
  for (const [namedCurve, order] of Object.entries(CURVE_ORDERS)) {
    const key = await importKey("spki", der, { name: "ECDSA", namedCurve }).catch(() => null);
    if (key) return ecdsaScheme(key, order);
  }
  return rsaScheme(der);
}

export async function newKey(name, kind, material) {
  if (![ED25519, ECDSA, COSIGNATURE, RFC6962].includes(kind)) throw new Error(`signature type ${kind} is not supported`);
  const digest = await sha256(material);
  const id = kind === ECDSA ? digest : await sha256(utf8(name + "\n"), [kind], kind === RFC6962 ? digest : material);
  const scheme = await (kind === ECDSA || kind === RFC6962 ? spkiScheme(material) : ed25519(material));
  const irregularID = await sha256(utf8("treepollen irregular/1\n"), id.subarray(0, 4));
  return { name, kind, id: id.subarray(0, 4), irregularID: irregularID.subarray(0, 4), ...scheme };
}

// parseLogKey reads a note verifier key, or a DER public key in base64 or PEM.
export async function parseLogKey(log, text) {
  const note = /^([^+\s]+)\+([0-9a-f]{8})\+(\S+)$/i.exec(text.trim());
  if (note) {
    const material = fromBase64(note[3]);
    const key = await newKey(note[1], material[0], material.subarray(1));
    if (key.kind === COSIGNATURE || toHex(key.id) !== note[2].toLowerCase()) throw new Error(`${note[1]}: not a log's key, or its ID is wrong`);
    return key;
  }
  const der = fromBase64(text.replace(/-----(BEGIN|END) PUBLIC KEY-----/g, ""));
  const [host, shard] = log.origin.split(" - "); // as Rekor v1 names its logs
  if (toHex(der).startsWith(ED25519_SPKI)) return newKey(host, ED25519, der.subarray(-32));
  return shard || log.api === "rekor" ? newKey(host, ECDSA, der) : newKey(log.origin, RFC6962, der);
}
