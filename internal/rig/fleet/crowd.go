package fleet

import (
	"context"
	"errors"
	"os/exec"
	"slices"
)

// Crowd runs so many busy loops beside each of the first count nodes, on the core that KeepApart gave it, until ctx ends.
func (f *Fleet) Crowd(ctx context.Context, count, loops int) (err error) {
	var cores []int
	for _, n := range f.nodes[:count] {
		cores = append(cores, n.cores...)
	}
	var running []*exec.Cmd
	for _, core := range slices.Repeat(cores, loops) {
		// It also ends with this process.
		loop := exec.CommandContext(ctx, "sh", "-c", "while kill -0 $PPID; do :; done")
		if failed := loop.Start(); failed != nil {
			err = failed
			break
		}
		running, err = append(running, loop), errors.Join(err, pin(loop.Process.Pid, []int{core}))
	}
	for _, loop := range running {
		_ = loop.Wait() // It is killed.
	}
	return err
}
