// Package comb does the curve arithmetic of an Ed25519 check under a fixed key,
// on processors with AVX-512 IFMA.
//
// It spreads one check over the eight lanes of a register: lane j adds up what
// bit j of each byte of the two factors stands for, four bytes at a time, and then
// the lanes are joined. Every check reads the same memory, so it leaves nothing in
// a cache that would make the same check faster the next time.
package comb
