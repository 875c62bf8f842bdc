package loadgen

import (
	"math"
	"math/rand/v2"
	"slices"

	"github.com/korimo/quoreg/internal/bench/loadgen/target"
)

// stadiumReadFactor multiplies the reads of the stadium's region during Load.StadiumPeriod.
const stadiumReadFactor = 10

// addRegionStreams gives each of Load.RegionTargets an equal range of the drivers, with their writes and reads.
func (r *Run) addRegionStreams(writeShare float64) {
	records, stores := r.records, r.listWriteTargets()
	for index, store := range stores {
		drivers := records.drivers.getPart(index, len(stores))
		share := writeShare * float64(drivers.getLength()) / float64(records.driverCount)
		writeOrder := make([]uint32, drivers.getLength())
		for position := range writeOrder {
			writeOrder[position] = uint32(drivers.start-records.drivers.start) +
				permuteBlocks(position, len(writeOrder))
		}
		r.addDriverWriteStreams(store, r.load.Writes.divideSessions(index, len(stores)), share, writeOrder)
		if r.load.ReadsPerWrite > 0 {
			shape := r.load.Reads.divideSessions(index, len(stores))
			if r.load.RegionReadTarget != nil {
				store = r.load.RegionReadTarget
			}
			for _, added := range r.addStreams(false, store, shape, share*r.load.ReadsPerWrite, drivers.getLength()) {
				added.homeDrivers, added.readsRemoteRegions = drivers, true
			}
			r.addStadiumStreams(store, shape, share*r.load.ReadsPerWrite, drivers)
		}
	}
	for _, added := range r.streams { // The streams have equal rates, and would otherwise send simultaneously.
		shape := &added.schedule.shape
		requestInterval := max(added.schedule.spacing*shape.getMeanGroupSize(), float64(shape.BatchDelay))
		added.schedule.nextTime += rand.Float64() * requestInterval
	}
}

// addStadiumStreams adds the additional reads of those of drivers that are in the stadium's region. They have
// sessions of their own, in proportion to their rate, so that other regions do not wait in the generator.
func (r *Run) addStadiumStreams(store target.Target, shape Shape, readShare float64, drivers numberRange) {
	region := slices.Index(r.records.regions.classes, classStadium)
	if region < 0 {
		return
	}
	stadium := drivers.intersect(r.records.regions.getDrivers(region))
	if stadium.getLength() == 0 {
		return
	}
	factor := (stadiumReadFactor - 1) * float64(stadium.getLength()) / float64(drivers.getLength())
	shape.SessionCount = int(math.Ceil(factor * float64(shape.SessionCount)))
	for _, added := range r.addStreams(false, store, shape, factor*readShare, stadium.getLength()) {
		added.homeDrivers = stadium
		added.schedule.limitToPeriod(r.load.StadiumPeriod)
	}
}

// selectRegionReads takes all records of a request from one region, unless it is a batch of several groups.
func (s *stream) selectRegionReads(w *worker) {
	groupSize := len(w.operations)
	if shape := &s.schedule.shape; shape.BatchSize > 1 && shape.GroupSize > 1 {
		groupSize = shape.GroupSize
	}
	for group := range slices.Chunk(w.operations, groupSize) {
		s.selectRegionGroup(w, group)
	}
}

func (s *stream) selectRegionGroup(w *worker, group []operation) {
	records := w.records
	source := records.regions.drawSegment(s.homeDrivers, &w.random)
	if s.readsRemoteRegions && w.random.Uint64()%remoteReadPeriod == 0 {
		source = records.regions.drawRemoteSegment(source, &w.random)
	}
	isForeign, firstIndex := source.intersect(records.drivers).getLength() == 0, source.start
	if !isForeign {
		firstIndex -= records.drivers.start
	}
	for index := range group {
		group[index].recordIndex = uint32(firstIndex) + source.popularity.drawIndex(w.random.Uint64())
		group[index].isForeign = isForeign
	}
}
