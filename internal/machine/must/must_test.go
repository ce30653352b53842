package must

import (
	"io"
	"sync"
	"testing"
	"testing/synctest"
)

func TestADeferredWaitHoldsBackNoPanic(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer func() {
			if recover() == nil {
				t.Error("the panic is gone")
			}
		}()
		var endless sync.WaitGroup
		endless.Add(1)
		defer Wait(&endless)
		Do(io.EOF)
	})
}
