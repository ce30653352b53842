// SHAKE128 and SHAKE256 (FIPS 202), which WebCrypto lacks. A lane is two words, the low one first.

const ROUND_CONSTANTS = new Uint32Array(48), ROTATIONS = new Uint8Array(25);
for (let step = 0, register = 1; step < 24 * 7; step++, register = (register << 1) ^ ((register >> 7) * 0x171)) {
  const bit = 2 ** (step % 7) - 1;
  ROUND_CONSTANTS[2 * Math.floor(step / 7) + (bit >> 5)] |= (register & 1) << (bit & 31);
}
for (let t = 0, x = 1, y = 0; t < 24; t++, [x, y] = [y, (2 * x + 3 * y) % 5]) ROTATIONS[x + 5 * y] = (((t + 1) * (t + 2)) / 2) % 64;

const word = (x, y, half) => 2 * ((x % 5) + 5 * (y % 5)) + half;

// rotated gives the word at an index once its lane is rotated left.
function rotated(words, index, by) {
  const from = index ^ (by >> 5), shift = by & 31;
  return shift === 0 ? words[from] : (words[from] << shift) | (words[from ^ 1] >>> (32 - shift));
}

function permute(state) {
  const parity = new Uint32Array(10), moved = new Uint32Array(50);
  for (let round = 0; round < 24; round++) {
    for (let i = 0; i < 10; i++) parity[i] = state[i] ^ state[i + 10] ^ state[i + 20] ^ state[i + 30] ^ state[i + 40];
    for (let i = 0; i < 50; i++) state[i] ^= parity[(i + 8) % 10] ^ rotated(parity, (i + 2) % 10, 1);
    for (let i = 0; i < 50; i++) {
      const x = (i >> 1) % 5, y = Math.floor(i / 10);
      moved[word(y, 2 * x + 3 * y, i & 1)] = rotated(state, i, ROTATIONS[i >> 1]);
    }
    for (let i = 0; i < 50; i++) {
      const row = i - (i % 10);
      state[i] = moved[i] ^ (~moved[row + ((i + 2) % 10)] & moved[row + ((i + 4) % 10)]);
    }
    state[0] ^= ROUND_CONSTANTS[2 * round];
    state[1] ^= ROUND_CONSTANTS[2 * round + 1];
  }
}

// A sponge takes its input, and gives a function that reads the next so many bytes.
const sponge = (rate) => (input) => {
  const state = new Uint32Array(50), absorb = (at, byte) => (state[at >> 2] ^= byte << (8 * (at & 3)));
  input.forEach((byte, i) => {
    absorb(i % rate, byte);
    if (i % rate === rate - 1) permute(state);
  });
  absorb(input.length % rate, 0x1f);
  absorb(rate - 1, 0x80);
  let read = 0;
  return (length) => new Uint8Array(length).map(() => {
    const at = read++ % rate;
    if (at === 0) permute(state);
    return state[at >> 2] >>> (8 * (at & 3));
  });
};

export const shake128 = sponge(168), shake256 = sponge(136);
