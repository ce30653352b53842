package peer

import (
	"context"
	"iter"
)

// Gather asks some nodes at once, and yields their replies as they come. It passes over those that fail.
// Leaving the loop cancels the questions that are still open.
func Gather[Reply any](ctx context.Context, names []string, ask func(ctx context.Context, name string) (Reply, error)) iter.Seq2[string, Reply] {
	type answer struct {
		from  string
		reply Reply
		err   error
	}
	return func(yield func(string, Reply) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		answers := make(chan answer, len(names))
		for _, name := range names {
			go func() {
				reply, err := ask(ctx, name)
				answers <- answer{name, reply, err}
			}()
		}
		for range names {
			if a := <-answers; a.err == nil && !yield(a.from, a.reply) {
				return
			}
		}
	}
}
