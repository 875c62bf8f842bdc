package report

import (
	"cmp"
	"fmt"
)

// FaultStadium is the name of the fault that multiplies the reads of the records of ClassStadium.
const FaultStadium = "stadium"

// buildStadiumTable compares phase with the steady phase, for the stadium's region and for the other regions.
func (r *Report) buildStadiumTable(phase *Window) [][]string {
	rows := [][]string{{"REGIONS", "STEADY READ", "WRITE", "STADIUM READ", "WRITE", "RATIO", "kREADS"}}
	for _, row := range [][2]string{
		{"stadium", ClassStadium}, {"same group", ClassAffected}, {"other groups", ClassOrdinary},
	} {
		label, class, steady := row[0], row[1], &r.Phases[0]
		before, during := cmp.Or(steady.Classes[class], &Traffic{}), cmp.Or(phase.Classes[class], &Traffic{})
		rows = append(rows, []string{
			label, before.Reads.formatMedianAndP99(), before.Writes.formatMedianAndP99(),
			during.Reads.formatMedianAndP99(), during.Writes.formatMedianAndP99(),
			fmt.Sprintf("%.2f", during.getP99Ratio(before)),
			formatNumbers(divide(float64(before.Reads.Count)/1000, steady.DurationSeconds),
				divide(float64(during.Reads.Count)/1000, phase.DurationSeconds)),
		})
	}
	return rows
}
