package scenario

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/prometheus/procfs"

	"github.com/ciderlane/fedledger/internal/bench/shaping"
	"github.com/ciderlane/fedledger/internal/commands/devnet"
	"github.com/ciderlane/fedledger/protocol"
)

// LimitSettings limits the resources of the depots. A zero value is no limit.
type LimitSettings struct {
	// Process selects "validator" or "store". Empty selects both.
	Process string `toml:"process"`
	// Depots selects the depots by index. Empty selects all.
	Depots []int `toml:"depots"`
	// CoreCount cores are shared by the selected processes of each depot, or with SharedCores by those of
	// all depots on a machine. All other processes of the run get the remaining cores. It requires taskset.
	CoreCount   int  `toml:"cores"`
	SharedCores bool `toml:"shared_cores"`
	// Each selected process has its own emulated disk, which shaping.Disk describes.
	DiskMegabytesPerSecond float64 `toml:"disk_megabytes_per_second"`
	DiskRequestsPerSecond  float64 `toml:"disk_requests_per_second"`
	SyncLatency            Seconds `toml:"fsync_seconds"`
	// MemoryLimitMiB replaces the daemon's memory_limit_mib. CheckSettings.MaxResidentMiB is a hard limit.
	MemoryLimitMiB uint32 `toml:"memory_limit_mib"`
	// DescriptorCount is the soft and the hard RLIMIT_NOFILE.
	DescriptorCount uint64 `toml:"descriptors"`
}

func (l *LimitSettings) validate(committee protocol.Committee) error {
	const maxValue = 1 << 20
	return errors.Join(
		checkMembers("limits.process", []string{l.Process}, []string{"", string(devnet.RoleValidator), string(devnet.RoleStore)}),
		checkMembers("limits.depots", l.Depots, slices.Collect(committee.All())),
		checkRange("limits.cores", l.CoreCount, 0, maxValue),
		checkRange("limits.disk_megabytes_per_second", l.DiskMegabytesPerSecond, 0, maxValue),
		checkRange("limits.disk_requests_per_second", l.DiskRequestsPerSecond, 0, maxValue),
		checkRange("limits.fsync_seconds", l.SyncLatency, 0, maxSeconds),
		checkRange("limits.memory_limit_mib", l.MemoryLimitMiB, 0, maxValue),
		checkRange("limits.descriptors", l.DescriptorCount, 0, maxValue),
	)
}

// getLimits returns the limits of node.
func (s *Scenario) getLimits(node devnet.Node) LimitSettings {
	if s.Limits.Process != "" && s.Limits.Process != string(node.Role) || !s.Limits.selectsDepot(node.DepotIndex) {
		return LimitSettings{}
	}
	return s.Limits
}

func (l *LimitSettings) selectsDepot(depotIndex int) bool {
	return len(l.Depots) == 0 || slices.Contains(l.Depots, depotIndex)
}

func (l *LimitSettings) buildDiskLimits() shaping.DiskLimits {
	return shaping.DiskLimits{
		BytesPerSecond: l.DiskMegabytesPerSecond * 1e6, RequestsPerSecond: l.DiskRequestsPerSecond,
		SyncLatency: l.SyncLatency.ToDuration(),
	}
}

// limitDescriptors sets the descriptor limit of this process.
func (l *LimitSettings) limitDescriptors() error {
	if l.DescriptorCount == 0 {
		return nil
	}
	return syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: l.DescriptorCount, Max: l.DescriptorCount})
}

// coreAssignment divides the cores of a machine. An empty list leaves a process unpinned.
type coreAssignment struct {
	depotCores     [protocol.MaxDepotCount][]uint64
	remainingCores []uint64
}

// assignCores divides the cores that this process may use among nodes and spareCount or more others.
func (d *Deployment) assignCores(nodes []devnet.Node, spareCount int) error {
	if d.Limits.CoreCount == 0 {
		return nil
	}
	cores, err := listAllowedCores()
	if err != nil {
		return err
	}
	d.cores, err = d.Limits.divideCores(cores, nodes, spareCount)
	return err
}

func listAllowedCores() ([]uint64, error) {
	process, err := procfs.Self()
	if err != nil {
		return nil, err
	}
	status, err := process.NewStatus()
	return status.CpusAllowedList, err
}

// divideCores starts at an offset that follows from the first depot of nodes, so that the depot commands
// of emulated machines, which share a host, choose distinct cores.
func (l *LimitSettings) divideCores(cores []uint64, nodes []devnet.Node, spareCount int) (assignment coreAssignment, err error) {
	reserved := map[uint64]bool{}
	slots := map[int]bool{}
	for _, node := range nodes {
		slot := node.DepotIndex
		switch {
		case !l.selectsDepot(node.DepotIndex):
			continue
		case l.SharedCores:
			slot = 0
		case len(l.Depots) > 0:
			slot = slices.Index(l.Depots, node.DepotIndex)
		}
		slots[slot], assignment.depotCores[node.DepotIndex] = true, nil
		for index := range min(l.CoreCount, len(cores)) {
			core := cores[(slot*l.CoreCount+index)%len(cores)]
			reserved[core], assignment.depotCores[node.DepotIndex] = true, append(assignment.depotCores[node.DepotIndex], core)
		}
	}
	if neededCount := len(slots)*l.CoreCount + spareCount; neededCount > len(cores) {
		return assignment, fmt.Errorf("limits.cores = %d needs %d cores on this machine, but %d are available", l.CoreCount, neededCount, len(cores))
	}
	assignment.remainingCores = slices.DeleteFunc(slices.Clone(cores), func(core uint64) bool { return reserved[core] })
	return assignment, nil
}

// pinCommand returns the command line that runs arguments on cores.
func pinCommand(cores []uint64, arguments []string) []string {
	if len(cores) == 0 {
		return arguments
	}
	var names []string
	for _, core := range cores {
		names = append(names, strconv.FormatUint(core, 10))
	}
	return append([]string{"taskset", "--cpu-list", strings.Join(names, ",")}, arguments...)
}
