// Package must panics on errors. It is for tests, and for calls that cannot fail
// on the arguments given, such as a key of a fixed size. Outside input never belongs here.
package must

import "sync"

// Do panics unless err is nil.
func Do(err error) {
	if err != nil {
		panic(err)
	}
}

// Get returns value, and panics unless err is nil.
func Get[T any](value T, err error) T {
	Do(err)
	return value
}

// Wait is to be deferred in place of group.Wait, which would hold back a panic for as long as the group runs.
func Wait(group *sync.WaitGroup) {
	if cause := recover(); cause != nil {
		panic(cause)
	}
	group.Wait()
}
