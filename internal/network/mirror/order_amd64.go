package mirror

// This processor reorders neither two loads nor two stores, and the compiler moves no access past an atomic load or a
// call. An atomic store would also wait for all earlier stores, whose cache misses could then not overlap.

// orderLoads keeps earlier loads before the next atomic load.
func orderLoads() {}

// storeState changes the state of c after all earlier stores, and before all later ones.
//
//go:noinline
func (c *cell) storeState(state cellState) { *c.getStateWord() = uint64(state) }
