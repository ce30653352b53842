//go:build !linux

package blobs

import "os"

// ReadAt implements Store.
func (f *Folder) ReadAt(name string, p []byte, offset int64) error {
	file, err := os.Open(f.path(name))
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = file.ReadAt(p, offset)
	return err
}

// Veil implements Store.
func (*Folder) Veil(reads int) (lift func()) { return sleepingVeil(reads) }
