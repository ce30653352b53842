// Package rawsocket has the system calls of a TCP connection, on Linux.
//
// For one request package net makes three times as many: it sets options, asks for addresses, and enters and leaves
// the poller. It also tells the scheduler of each, which then wakes another thread in vain. No call here blocks.
package rawsocket
