//go:build !linux

package fleet

import "errors"

func allowedCores() ([]int, error) { return nil, errors.ErrUnsupported }

func pin(int, []int) error { return nil }
