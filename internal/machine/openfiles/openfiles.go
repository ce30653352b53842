// Package openfiles divides the process's limit of open files. Strangers' connections get
// only a part, since a store that cannot open a file ends the node.
package openfiles

// ForClients is how many connections the public port may have.
func ForClients() int { return limit() / 2 }

// ForPages is how many pages of the almanac may be kept open.
func ForPages() int { return min(limit()/8, 8192) }

const plenty = 1 << 20
