package sim_test

import (
	"syscall"
	"time"

	"keelstone.example/treepollen/internal/machine/must"
)

// processTime is the CPU time that this process has used. Unlike the clock, it is real in a bubble.
func processTime() time.Duration {
	var usage syscall.Rusage
	must.Do(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano())
}
