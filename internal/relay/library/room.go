package library

import "keelstone.example/treepollen/internal/machine/host"

// defaultRoom holds the 4.1 GiB of 120 days of 14 logs that sign 1.3 heads a second between them.
const defaultRoom = 5 << 30

// Room is the most that pages may take under a disk budget. Zero stands for none that is configured.
func Room(budget int64) int64 {
	if budget == 0 {
		return defaultRoom
	}
	return budget / 2
}

// room gives way to the store. Without a configured budget, it leaves free as much of the disk as the pages take.
func (l *Library) room() int64 {
	room := Room(l.env.DiskBudget)
	if l.env.DiskBudget != 0 {
		return min(room, l.env.DiskBudget-l.env.Store.Size())
	}
	return min(room, max(l.shelf.files.Free()+l.shelf.size(), 0)/2)
}

// indexRoom is the memory for the pages' indexes.
func (l *Library) indexRoom() int64 { return int64(l.env.MemoryFor(host.Almanac)) }
