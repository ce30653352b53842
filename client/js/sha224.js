// Signatures over SHA-224, which a CT log may make and WebCrypto lacks. Nothing here is secret.

import { bigEndian, concat, fromBase64, fromHex, sha256, toBigInt } from "./bytes.js";

export const SHA224 = "SHA-224";

const FIELDS = {
  "P-256": 2n ** 256n - 2n ** 224n + 2n ** 192n + 2n ** 96n - 1n,
  "P-384": 2n ** 384n - 2n ** 128n - 2n ** 96n + 2n ** 32n - 1n,
  "P-521": 2n ** 521n - 1n,
};
const DIGEST_INFO = fromHex("302d300d06096086480165030402040500041c");

// FIPS 180-4 takes its constants from the roots of the first primes.
const PRIMES = [];
for (let n = 2; PRIMES.length < 64; n++) if (PRIMES.every((prime) => n % prime)) PRIMES.push(n);
const ROUND_CONSTANTS = PRIMES.map((prime) => ((Math.cbrt(prime) % 1) * 2 ** 32) | 0);
const FIRST_STATE = [0xc1059ed8, 0x367cd507, 0x3070dd17, 0xf70e5939, 0xffc00b31, 0x68581511, 0x64f98fa7, 0xbefa4fa4];

const turned = (word, ...by) => by.reduce((sum, bits) => sum ^ ((word >>> bits) | (word << (32 - bits))), 0);

function sha224(message) {
  const padded = new DataView(concat(message, [0x80], new Uint8Array((55 - message.length) & 63), bigEndian(8 * message.length, 8)).buffer);
  let state = FIRST_STATE;
  for (let block = 0; block < padded.byteLength; block += 64) {
    const w = new Int32Array(64);
    let [a, b, c, d, e, f, g, h] = state;
    for (let i = 0; i < 64; i++) {
      w[i] = i < 16 ? padded.getInt32(block + 4 * i) : w[i - 16] + (turned(w[i - 15], 7, 18) ^ (w[i - 15] >>> 3)) + w[i - 7] + (turned(w[i - 2], 17, 19) ^ (w[i - 2] >>> 10));
      const sum = h + turned(e, 6, 11, 25) + ((e & f) ^ (~e & g)) + ROUND_CONSTANTS[i] + w[i];
      [a, b, c, d, e, f, g, h] = [(sum + turned(a, 2, 13, 22) + ((a & b) ^ (a & c) ^ (b & c))) | 0, a, b, c, (d + sum) | 0, e, f, g];
    }
    state = [a, b, c, d, e, f, g, h].map((word, i) => (word + state[i]) >>> 0);
  }
  return concat(...state.slice(0, 7).map((word) => bigEndian(word, 4)));
}

function power(base, exponent, modulus) {
  return [...exponent.toString(2)].reduce((result, bit) => (result * result * (bit === "1" ? base : 1n)) % modulus, 1n);
}

const inverse = (number, prime) => power(number, prime - 2n, prime);

// multiple gives k times a point, for 0 < k < the curve's order. So no step meets infinity, or adds a point to itself.
function multiple(k, pointX, pointY, p) {
  let [x, y, z] = [pointX, pointY, 1n]; // in Jacobian coordinates, and maybe negative
  for (const bit of k.toString(2).slice(1)) {
    const zz = (z * z) % p, yy = (y * y) % p, slope = (3n * (x - zz) * (x + zz)) % p, scaled = (4n * x * yy) % p;
    x = (slope * slope - 2n * scaled) % p;
    [y, z] = [(slope * (scaled - x) - 8n * yy * yy) % p, (2n * y * z) % p];
    if (bit === "0") continue;
    const run = (pointX * z * z - x) % p, rise = (pointY * z * z * z - y) % p, square = (run * run) % p, shifted = (x * square) % p;
    x = (rise * rise - run * square - 2n * shifted) % p;
    [y, z] = [(rise * (shifted - x) - y * run * square) % p, (z * run) % p];
  }
  const undo = inverse(z, p);
  return [x * undo ** 2n, y * undo ** 3n].map((n) => ((n % p) + p) % p);
}

/** Leaves the verdict to verifyPair, under SHA-256: a signature stays valid or invalid if its s, the digest and the key are all multiplied by one number. */
export async function verifyECDSA224(key, order, message, s, verifyPair) {
  const factor = (toBigInt(await sha256(message)) * inverse(toBigInt(sha224(message)), order)) % order;
  const point = new Uint8Array(await crypto.subtle.exportKey("raw", key)), size = point.length >> 1;
  const scaled = multiple(factor, toBigInt(point.subarray(1, 1 + size)), toBigInt(point.subarray(1 + size)), FIELDS[key.algorithm.namedCurve]);
  const scaledKey = await crypto.subtle.importKey("raw", concat([4], ...scaled.map((n) => bigEndian(n, size))), key.algorithm, false, ["verify"]);
  return verifyPair(scaledKey, (s * factor) % order, "SHA-256");
}

/** Follows RFC 8017, section 8.2.2: it encodes the digest and compares. */
export async function verifyRSA224(key, message, signature) {
  const jwk = await crypto.subtle.exportKey("jwk", key), tail = concat([0], DIGEST_INFO, sha224(message));
  const [modulus, exponent] = [jwk.n, jwk.e].map((text) => fromBase64(text.replaceAll("-", "+").replaceAll("_", "/")));
  const encoded = concat([0, 1], new Uint8Array(modulus.length - 2 - tail.length).fill(0xff), tail);
  const [n, e, s] = [modulus, exponent, signature].map(toBigInt);
  return signature.length === modulus.length && s < n && power(s, e, n) === toBigInt(encoded);
}
