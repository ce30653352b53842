// Verification of ML-DSA-44 (FIPS 204) with an empty context, which WebCrypto lacks.
// All its inputs are public, so it need not take constant time. The names are the standard's.

import { concat, equal } from "./bytes.js";
import { shake128, shake256 } from "./shake.js";

const Q = 8380417, N = 256, D = 13, TAU = 39, BETA = 78, OMEGA = 80, GAMMA1 = 1 << 17, GAMMA2 = (Q - 1) / 88;
const ROWS = [0, 1, 2, 3], ZETA = 1753, INVERSE_OF_N = 8347681, HIGH_VALUES = (Q - 1) / (2 * GAMMA2);
const KEY_BYTES = 1312, SIGNATURE_BYTES = 2420, SEED_BYTES = 32;

// A product of two coefficients has 46 bits, so a Number holds it exactly.
const mod = (n) => n - Math.floor(n / Q) * Q;

const ZETAS = [];
for (let i = 0, power = 1; i < N; i++, power = mod(power * ZETA)) {
  ZETAS[parseInt([...i.toString(2).padStart(8, "0")].reverse().join(""), 2)] = power;
}

function ntt(w) {
  for (let half = N / 2, m = 1; half >= 1; half /= 2) {
    for (let start = 0; start < N; start += 2 * half, m++) {
      for (let j = start; j < start + half; j++) {
        const t = mod(ZETAS[m] * w[j + half]);
        [w[j], w[j + half]] = [mod(w[j] + t), mod(w[j] - t)];
      }
    }
  }
  return w;
}

function inverseNTT(w) {
  for (let half = 1, m = N - 1; half < N; half *= 2) {
    for (let start = 0; start < N; start += 2 * half, m--) {
      for (let j = start; j < start + half; j++) [w[j], w[j + half]] = [mod(w[j] + w[j + half]), mod(ZETAS[m] * (w[j + half] - w[j]))];
    }
  }
  return w.map((coefficient) => mod(coefficient * INVERSE_OF_N));
}

// unpack reads a vector of polynomials whose coefficients have so many bits.
const unpack = (bytes, bits) => ROWS.map((row) => Array.from({ length: N }, (_, i) => {
  const first = (row * N + i) * bits, at = first >> 3;
  return ((bytes[at] | (bytes[at + 1] << 8) | (bytes[at + 2] << 16)) >> (first & 7)) & ((1 << bits) - 1);
}));

function packSixBits(values) {
  const bytes = [];
  for (let i = 0; i < values.length; i += 4) {
    const four = values[i] | (values[i + 1] << 6) | (values[i + 2] << 12) | (values[i + 3] << 18);
    bytes.push(four & 255, (four >> 8) & 255, four >> 16);
  }
  return bytes;
}

function sampleUniform(seed) {
  const read = shake128(seed), polynomial = [];
  while (polynomial.length < N) {
    const [low, middle, high] = read(3), coefficient = low | (middle << 8) | ((high & 127) << 16);
    if (coefficient < Q) polynomial.push(coefficient);
  }
  return polynomial;
}

function sampleInBall(seed) {
  const read = shake256(seed), signs = read(8), c = Array(N).fill(0);
  for (let i = N - TAU, bit = 0; i < N; i++, bit++) {
    let [j] = read(1);
    while (j > i) [j] = read(1);
    c[i] = c[j];
    c[j] = (signs[bit >> 3] >> (bit & 7)) & 1 ? -1 : 1;
  }
  return c;
}

// unpackHints gives each row's positions, or null unless they are in their one spelling.
function unpackHints(bytes) {
  const ends = [0, ...bytes.subarray(OMEGA)], hints = ROWS.map((row) => bytes.subarray(ends[row], ends[row + 1]));
  const sound = ROWS.every((row) => ends[row] <= ends[row + 1] && hints[row].every((position, i) => i === 0 || hints[row][i - 1] < position));
  return sound && ends.at(-1) <= OMEGA && !bytes.subarray(ends.at(-1), OMEGA).some(Boolean) ? hints : null;
}

function useHint(hinted, r) {
  const high = Math.floor((r + GAMMA2 - 1) / (2 * GAMMA2)), low = r - high * 2 * GAMMA2;
  return (high + (hinted ? (low > 0 ? 1 : -1) : 0) + HIGH_VALUES) % HIGH_VALUES;
}

/** Gives verify(message, signature) for a public key. */
export function mldsa44(key) {
  if (key.length !== KEY_BYTES) throw new Error(`an ML-DSA-44 key has ${KEY_BYTES} bytes, not ${key.length}`);
  const A = ROWS.map((row) => ROWS.map((column) => sampleUniform(concat(key.subarray(0, SEED_BYTES), [column, row]))));
  const t = unpack(key.subarray(SEED_BYTES), 10).map((t1) => ntt(t1.map((coefficient) => coefficient << D))), tr = shake256(key)(64);
  return (message, signature) => {
    if (signature.length !== SIGNATURE_BYTES) return false;
    const commitment = signature.subarray(0, SEED_BYTES), hints = unpackHints(signature.subarray(-OMEGA - ROWS.length));
    const z = unpack(signature.subarray(SEED_BYTES), 18).map((row) => row.map((coefficient) => GAMMA1 - coefficient));
    if (!hints || z.flat().some((coefficient) => Math.abs(coefficient) >= GAMMA1 - BETA)) return false;
    const c = ntt(sampleInBall(commitment)), zHat = z.map(ntt);
    const w1 = ROWS.flatMap((row) => {
      const w = c.map((_, i) => mod(ROWS.reduce((sum, column) => sum + A[row][column][i] * zHat[column][i], -c[i] * t[row][i])));
      return inverseNTT(w).map((coefficient, i) => useHint(hints[row].includes(i), coefficient));
    });
    const mu = shake256(concat(tr, [0, 0], message))(64);
    return equal(shake256(concat(mu, packSixBits(w1)))(SEED_BYTES), commitment);
  };
}
