package kv

// searchWork bounds the bytes that one search checksums, since a value may be full of what looks like headers.
const searchWork = 1 << 30

// damageAt takes what parseRecord made of data. It returns the length of the
// damage there if a whole record follows, and else 0: that is how a file ends.
func damageAt(data []byte, c change, size int64, salt uint32) int64 {
	switch {
	case size == 0:
		return findRecord(data, int64(len(data)), salt)
	case c.kind == blanked && !isBlank(c.value): // No checksum covers its length.
		return findRecord(data, size, salt)
	}
	return 0
}

// findRecord returns the first offset between 0 and end at which a record has a right checksum, or else 0.
func findRecord(data []byte, end int64, salt uint32) int64 {
	work := int64(0)
	for at := int64(1); at < end && at+recordHeader <= int64(len(data)) && work < searchWork; at++ {
		rest := data[at:]
		_, size := lengthsOf(rest)
		if kind := changeKind(rest[kindAt]); kind != set && kind != remove || size == recordHeader || size > int64(len(rest)) {
			continue
		}
		if _, whole := parseRecord(rest, salt); whole > 0 {
			return at
		}
		work += size
	}
	return 0
}
