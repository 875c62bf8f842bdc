// Package plot draws line charts as SVG. It embeds no font or rasterizer, because every node process links it.
package plot

import (
	"fmt"
	"html"
	"math"
	"strings"
)

// The image size and the edges of the plot area, in pixels.
const (
	imageWidth, imageHeight                  = 900, 380
	leftEdge, rightEdge, topEdge, bottomEdge = 70, 660, 50, 330
)

var colors = []string{
	"#0072b2", "#d55e00", "#009e73", "#cc79a7", "#56b4e9", "#e69f00", "#000000", "#882255", "#999933", "#777777",
}

// Point is a measurement. An infinite Y is drawn as a cross on the top edge.
type Point struct{ X, Y float64 }

// Line is a labelled sequence of points.
type Line struct {
	Label  string
	Points []Point
	// IsVariant makes the line dashed, in the color of the previous one.
	IsVariant bool
}

// Marker is a labelled vertical line.
type Marker struct {
	Label string
	X     float64
}

// Axis starts at zero unless it is logarithmic, in which case points at zero are omitted.
type Axis struct {
	Label         string
	IsLogarithmic bool
}

// Chart is a line chart.
type Chart struct {
	Title   string
	X, Y    Axis
	Lines   []Line
	Markers []Marker
	LimitY  float64 // If positive, the height of a dashed line.
}

// computeTicks returns at least two ascending round numbers that enclose the finite values.
func (a Axis) computeTicks(values []float64) (ticks []float64) {
	lowest, highest := math.Inf(1), 0.0
	for _, value := range values {
		if value > 0 && !math.IsInf(value, 1) {
			lowest, highest = min(lowest, value), max(highest, value)
		}
	}
	if highest == 0 {
		lowest, highest = 1, 1
	}
	step := math.Pow10(int(math.Floor(math.Log10(highest))))
	if highest/step <= 2 {
		step /= 5
	} else if highest/step <= 5 {
		step /= 2
	}
	for index := 0; index < 2 || ticks[index-1] < highest; index++ {
		if a.IsLogarithmic {
			ticks = append(ticks, math.Pow10(int(math.Floor(math.Log10(lowest)))+index))
		} else {
			ticks = append(ticks, float64(index)*step)
		}
	}
	return ticks
}

// buildScale returns a function that maps the range of ticks to the pixels from start to end.
func (a Axis) buildScale(ticks []float64, start, end float64) func(value float64) float64 {
	first, last := ticks[0], ticks[len(ticks)-1]
	return func(value float64) float64 {
		if a.IsLogarithmic {
			return start + (end-start)*math.Log(value/first)/math.Log(last/first)
		}
		return start + (end-start)*value/last
	}
}

func formatTick(value float64) string {
	switch {
	case value >= 1e6:
		return fmt.Sprintf("%.4gM", value/1e6)
	case value >= 1e3:
		return fmt.Sprintf("%.4gk", value/1e3)
	}
	return fmt.Sprintf("%.4g", value)
}

type canvas struct{ strings.Builder }

func (c *canvas) drawText(x, y float64, anchor, color, text string) {
	fmt.Fprintf(c, `<text x="%.1f" y="%.1f" text-anchor="%s" fill="%s">%s</text>`+"\n",
		x, y, anchor, color, html.EscapeString(text))
}

func (c *canvas) drawSegment(from, to Point, color, dashes string) {
	fmt.Fprintf(c, `<path d="M%.1f %.1fL%.1f %.1f" stroke="%s" stroke-dasharray="%s"/>`+"\n",
		from.X, from.Y, to.X, to.Y, color, dashes)
}

// FormatSVG returns the chart as an SVG document, which is also valid inside HTML.
func (c Chart) FormatSVG() string {
	xValues, yValues := []float64{}, []float64{c.LimitY}
	for _, line := range c.Lines {
		for _, point := range line.Points {
			xValues, yValues = append(xValues, point.X), append(yValues, point.Y)
		}
	}
	xTicks, yTicks := c.X.computeTicks(xValues), c.Y.computeTicks(yValues)
	scaleX, scaleY := c.X.buildScale(xTicks, leftEdge, rightEdge), c.Y.buildScale(yTicks, bottomEdge, topEdge)

	var image canvas
	fmt.Fprintf(&image, `<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %d"`+
		` font-family="sans-serif" font-size="13">`, imageWidth, imageHeight)
	image.WriteString(`<rect width="100%" height="100%" fill="white"/>` + "\n")
	image.drawText((leftEdge+rightEdge)/2, 20, "middle", "black", c.Title)
	image.drawText((leftEdge+rightEdge)/2, bottomEdge+40, "middle", "black", c.X.Label)
	image.drawText(10, topEdge-16, "start", "black", c.Y.Label)
	for _, tick := range xTicks {
		image.drawSegment(Point{scaleX(tick), topEdge}, Point{scaleX(tick), bottomEdge}, "#e5e5e5", "none")
		image.drawText(scaleX(tick), bottomEdge+18, "middle", "#444", formatTick(tick))
	}
	for _, tick := range yTicks {
		image.drawSegment(Point{leftEdge, scaleY(tick)}, Point{rightEdge, scaleY(tick)}, "#e5e5e5", "none")
		image.drawText(leftEdge-6, scaleY(tick)+4, "end", "#444", formatTick(tick))
	}
	if c.LimitY > 0 {
		image.drawSegment(Point{leftEdge, scaleY(c.LimitY)}, Point{rightEdge, scaleY(c.LimitY)}, "#c00", "6 4")
		image.drawText(leftEdge-6, scaleY(c.LimitY)+4, "end", "#c00", formatTick(c.LimitY))
	}
	for index, marker := range c.Markers {
		image.drawSegment(Point{scaleX(marker.X), topEdge}, Point{scaleX(marker.X), bottomEdge}, "#666", "2 3")
		image.drawText(scaleX(marker.X)+4, float64(topEdge+16+index%3*15), "start", "#666", marker.Label)
	}
	colorCount := 0
	for index, line := range c.Lines {
		dashes := "5 4"
		if !line.IsVariant || index == 0 {
			dashes, colorCount = "none", colorCount+1
		}
		color := colors[(colorCount-1)%len(colors)]
		var coordinates []byte
		for _, point := range line.Points {
			if math.IsInf(point.Y, 1) {
				image.drawText(scaleX(point.X), topEdge+4, "middle", color, "×")
			} else if x, y := scaleX(point.X), scaleY(point.Y); !math.IsInf(x, 0) && !math.IsInf(y, 0) {
				coordinates = fmt.Appendf(coordinates, "%.1f,%.1f ", x, y)
				fmt.Fprintf(&image, `<circle cx="%.1f" cy="%.1f" r="2" fill="%s"/>`, x, y, color)
			}
		}
		fmt.Fprintf(&image, `<polyline points="%s" fill="none" stroke="%s" stroke-width="1.5"`+
			` stroke-dasharray="%s"/>`+"\n", coordinates, color, dashes)
		legendY := float64(topEdge + 10 + index*19)
		image.drawSegment(Point{rightEdge + 14, legendY - 4}, Point{rightEdge + 37, legendY - 4}, color, dashes)
		image.drawText(rightEdge+42, legendY, "start", color, line.Label)
	}
	return image.String() + "</svg>\n"
}
