package hop

import (
	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/shared/entry"
)

// Claim reads the log and tree that a checkpoint names, and verifies nothing. It is for
// deciding whose turn it is: a liar who claims the front of a queue is found out there.
func Claim(logs *head.Logs, checkpoint []byte) (id head.LogID, tree head.Tree, ok bool) {
	origin, tree, ok := entry.Claim(checkpoint)
	log, known := logs.ByOrigin(string(origin))
	if !ok || !known {
		return id, tree, false
	}
	return log.ID(), tree, true
}
