package mirror

// stackRoom is about what a question needs.
const stackRoom = 10 << 10

// growStack grows a new goroutine's stack in one step, while it has few frames to move.
// Else it grows three times on the way down. The argument only keeps the compiler from dropping the array.
//
//go:noinline
func growStack(i byte) byte {
	var room [stackRoom]byte
	return room[i]
}
