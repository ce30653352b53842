// Package listed tells whether a head that was verified under one edition of the directory
// still verifies under another.
package listed

import (
	"slices"

	"keelstone.example/treepollen/head"
)

// In reports whether h verifies under logs. It checks a signature only if its log has lost a key.
func In(logs *head.Logs, h head.Head) bool {
	log, ok := logs.ByID(h.LogID())
	if !ok || log == h.Log() {
		return ok
	}
	then, now := h.Log().Config(), log.Config()
	keys := append([]string{now.Key}, now.Keys...)
	if slices.Contains(keys, then.Key) && !slices.ContainsFunc(then.Keys, func(key string) bool { return !slices.Contains(keys, key) }) {
		return true
	}
	_, err := logs.Open(h.Bytes())
	return err == nil
}
