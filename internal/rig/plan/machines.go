package plan

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"keelstone.example/treepollen/internal/shared/directory"
)

// Driver is the job of running logs, clients and the observer. The other jobs are the nodes' roles.
const Driver = "driver"

const maxMachines = 1100

var (
	allJobs      = []string{Driver, string(directory.Relay), string(directory.Auditor)}
	rangePattern = regexp.MustCompile(`^(.*)\[(\d{1,5})-(\d{1,5})\](.*)$`)
	hostPattern  = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9.-]*$`)
)

// A Machine is one host of a run, and what it may be given to do.
type Machine struct {
	Host string
	Jobs []string
	// FirstPort begins the range of ports that the run takes there.
	FirstPort int
}

// ThisMachine returns a list of one machine that does everything, at a random loopback address so
// that runs at the same time do not meet.
func ThisMachine() []Machine {
	host := netip.AddrFrom4([4]byte{127, byte(2 + rand.N(250)), byte(rand.N(256)), byte(1 + rand.N(250))})
	return []Machine{{Host: host.String(), Jobs: allJobs, FirstPort: FirstPort}}
}

// ParseMachines reads a list such as "driver=load[0-3],relay=small[0-399],auditor+driver=big".
// A host without jobs takes nodes of both roles.
func ParseMachines(list string) ([]Machine, error) {
	var machines []Machine
	for item := range strings.SplitSeq(list, ",") {
		jobs, pattern := allJobs[1:], strings.TrimSpace(item)
		if named, rest, ok := strings.Cut(pattern, "="); ok {
			jobs, pattern = strings.Split(named, "+"), rest
		}
		for _, job := range jobs {
			if !slices.Contains(allJobs, job) {
				return nil, fmt.Errorf("machine %q: unknown job %q, want one of %q", item, job, allJobs)
			}
		}
		hosts, err := expand(pattern)
		if err != nil {
			return nil, err
		}
		for _, host := range hosts {
			if !hostPattern.MatchString(host) {
				return nil, fmt.Errorf("machine %q is neither a host name nor an IPv4 address", host)
			}
			machines = append(machines, Machine{Host: host, Jobs: jobs, FirstPort: FirstPort})
		}
		if len(machines) > maxMachines {
			return nil, fmt.Errorf("more than %d machines", maxMachines)
		}
	}
	return machines, nil
}

// expand turns "name[1-3]" into name1, name2 and name3.
func expand(pattern string) ([]string, error) {
	match := rangePattern.FindStringSubmatch(pattern)
	if match == nil {
		return []string{pattern}, nil
	}
	first, firstErr := strconv.Atoi(match[2])
	last, lastErr := strconv.Atoi(match[3])
	if errors.Join(firstErr, lastErr) != nil || last < first || last-first >= maxMachines {
		return nil, fmt.Errorf("%q: want a rising range of at most %d", pattern, maxMachines)
	}
	var names []string
	for i := first; i <= last; i++ {
		names = append(names, match[1]+strconv.Itoa(i)+match[4])
	}
	return names, nil
}

// IsLoopback reports whether the machine is this one under a loopback address.
func (m Machine) IsLoopback() bool {
	addr, err := netip.ParseAddr(m.Host)
	return err == nil && addr.IsLoopback()
}

// at returns the address of the run's port with an offset, on some host.
func (m Machine) at(host string, offset int) string {
	return host + ":" + strconv.Itoa(m.FirstPort+offset)
}

func (m Machine) address(offset int) string { return m.at(m.Host, offset) }

func (m Machine) listen(offset int) string {
	if m.IsLoopback() {
		return m.address(offset)
	}
	return m.at("0.0.0.0", offset)
}

// private returns an address that other machines cannot reach.
func (m Machine) private(offset int) string {
	if m.IsLoopback() {
		return m.address(offset)
	}
	return m.at("127.0.0.1", offset)
}

// doing lists the indexes of the machines that take a job.
func doing(machines []Machine, job string) (indexes []int) {
	for i, m := range machines {
		if slices.Contains(m.Jobs, job) {
			indexes = append(indexes, i)
		}
	}
	return indexes
}
