//go:build !amd64

package mirror

import "sync/atomic"

// orderLoads keeps earlier loads before the next atomic load, which by itself orders only later ones.
func orderLoads() {
	var word atomic.Uint32
	word.Add(1)
}

// storeState changes the state of c after all earlier stores, and before all later ones.
func (c *cell) storeState(state cellState) {
	atomic.StoreUint64(c.getStateWord(), uint64(state))
	c.loadState()
}
