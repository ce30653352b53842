// Package foldbench measures what weeks of heads cost one node in disk and
// memory. It consists of tests, because only a test can simulate the clock. They
// run when given a folder, each in a process of its own:
//
//	export CGO_ENABLED=0 # as in a release: with cgo, the store's cache escapes Go's memory limit
//	go test ./internal/rig/foldbench -timeout 2h -v -run Relay -dir /tmp/fold
//	go test ./internal/rig/foldbench -timeout 2h -v -run Auditor -dir /tmp/fold
//	go test ./internal/rig/foldbench -timeout 2h -v -run CatchUp -dir /tmp/fold
//	go test ./internal/rig/foldbench -timeout 2h -v -run Idle -dir /tmp/fold -product $PWD/bin/treepollen
//
// The measured node is whole, on a real store. Its peers are stand-ins, which
// stream the logs' heads, and confirm and vouch for everything.
package foldbench
