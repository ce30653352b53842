package headtest

import (
	"fmt"
	"math/rand/v2"
	"strings"

	"golang.org/x/mod/sumdb/note"

	"keelstone.example/treepollen/head"
	"keelstone.example/treepollen/internal/machine/must"
)

// SignedByMany returns a log with so many keys, the text of a checkpoint, and each key's signature line.
func SignedByMany(origin string, tree head.Tree, keys int) (config head.LogConfig, text string, lines []string) {
	config.Origin, text = origin, fmt.Sprintf("%s\n%d\n%v\n", origin, tree.N, tree.Hash)
	random := rand.NewChaCha8([32]byte{})
	for range keys {
		private, public, _ := note.GenerateKey(random, origin) // That source never fails.
		signed := must.Get(note.Sign(&note.Note{Text: text}, must.Get(note.NewSigner(private))))
		config.Keys, lines = append(config.Keys, public), append(lines, strings.TrimPrefix(string(signed), text+"\n"))
	}
	return config, text, lines
}
