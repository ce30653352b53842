// Package keepstudy compares what a relay may keep: an hour of hashes or its budget's worth, and
// settled heads for the window or for less. It has only a test, which needs simulated time:
//
//	TREEPOLLEN_STUDY=1 go test -v -timeout 30m ./internal/rig/keepstudy
//
// Clients' heads are as old as in the target, evenly over the logarithm of their age. So keeping
// heads for an hour in place of 14 loses the same share of them as a day in place of 14 days.
package keepstudy
