//go:build !linux

package kv

import "github.com/cockroachdb/pebble/v2/vfs"

func systemFS() vfs.FS { return vfs.Default }
