package fleet

import (
	"errors"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

func allowedCores() (cores []int, err error) {
	var set unix.CPUSet
	err = unix.SchedGetaffinity(0, &set)
	for core := 0; len(cores) < set.Count(); core++ {
		if set.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores, err
}

// pin keeps a process on some cores. A thread inherits them from the one that starts it, so pin
// goes round until it meets none that is new.
func pin(pid int, cores []int) error {
	var set unix.CPUSet
	for _, core := range cores {
		set.Set(core)
	}
	pinned := map[int]bool{}
	for before := -1; len(cores) > 0 && before < len(pinned); {
		before = len(pinned)
		threads, err := procfs.AllThreads(pid)
		if err != nil {
			return err
		}
		for _, thread := range threads {
			if err := unix.SchedSetaffinity(thread.PID, &set); err != nil && !errors.Is(err, unix.ESRCH) {
				return err
			}
			pinned[thread.PID] = true
		}
	}
	return nil
}
