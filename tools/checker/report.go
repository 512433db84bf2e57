package main

import (
	"bytes"
	_ "embed"
	"fmt"
	"html/template"
	"math"
	"os"
	"sort"
	"strconv"
	"strings"
)

//go:embed report.html.tmpl
var reportTemplate string

// The plots' own units. The template adds margins for the labels.
const (
	plotWidth  = 960.0
	plotHeight = 130.0
	laneHeight = 16.0
)

type tick struct {
	At    float64
	Label string
}

type line struct{ Name, Path string }

type plot struct {
	Title string
	Lines []line
	Ticks []tick
}

type bar struct {
	X, Width float64
	Title    string
}

type lane struct {
	Kind  string
	Count int
	Y     float64
	Bars  []bar
}

// A timeline places the run's events along one axis, in equal steps.
type timeline struct {
	*audit
	seconds, stepSeconds float64
}

func (t *timeline) x(at instant) float64 {
	return rounded(plotWidth * math.Max(0, math.Min(1, t.secondsAt(at)/t.seconds)))
}

func (t *timeline) steps() int { return int(t.seconds/t.stepSeconds) + 1 }

func (t *timeline) stepOf(at instant) int {
	return int(math.Max(0, math.Min(t.secondsAt(at), t.seconds)) / t.stepSeconds)
}

// path draws one value for each step, and leaves a gap at each that is not a number.
func (t *timeline) path(values []float64, y func(float64) float64) string {
	var path strings.Builder
	move := "M"
	for step, value := range values {
		if math.IsNaN(value) {
			move = "M"
			continue
		}
		x := plotWidth * float64(step) * t.stepSeconds / t.seconds
		fmt.Fprintf(&path, "%s%.1f %.1fH%.1f", move, x, y(value), math.Min(plotWidth, x+plotWidth*t.stepSeconds/t.seconds))
		move = "L"
	}
	return path.String()
}

// roundStep gives the least of 1, 2, 5, 10, 20 and so on that is not below `least`.
func roundStep(least float64) float64 {
	for power := 1.0; ; power *= 10 {
		for _, factor := range []float64{1, 2, 5} {
			if power*factor >= least {
				return power * factor
			}
		}
	}
}

func (t *timeline) linearPlot(title string, values []float64) plot {
	highest := 1.0
	for _, value := range values {
		highest = math.Max(highest, value)
	}
	step := roundStep(highest / 4)
	top := step * math.Ceil(highest/step)
	y := func(value float64) float64 { return plotHeight * (1 - value/top) }
	drawn := plot{Title: title, Lines: []line{{Path: t.path(values, y)}}}
	for value := 0.0; value <= top; value += step {
		drawn.Ticks = append(drawn.Ticks, tick{y(value), grouped(value)})
	}
	return drawn
}

func (t *timeline) loadPlots() []plot {
	byStep := make([][]*batch, t.steps())
	rates := make([]float64, t.steps())
	for _, sent := range t.acknowledgedBatches() {
		step := t.stepOf(sent.acknowledged)
		byStep[step] = append(byStep[step], sent)
		rates[step] += float64(sent.size) / t.stepSeconds
	}
	const decades = 5
	y := func(ms float64) float64 {
		return plotHeight * (1 - math.Min(decades, math.Log10(math.Max(ms, 1)))/decades)
	}
	latency := plot{Title: "Milliseconds from due to acknowledged"}
	for _, percent := range []float64{50, 99} {
		values := make([]float64, t.steps())
		for step, batches := range byStep {
			if values[step] = latencyMs(batches, percent/100); len(batches) == 0 {
				values[step] = math.NaN()
			}
		}
		latency.Lines = append(latency.Lines, line{fmt.Sprintf("p%.0f", percent), t.path(values, y)})
	}
	for power := 0; power <= decades; power++ {
		latency.Ticks = append(latency.Ticks, tick{y(math.Pow10(power)), grouped(math.Pow10(power))})
	}
	return []plot{t.linearPlot("Transactions acknowledged each second", rates), latency}
}

func (t *timeline) struckPlot() plot {
	counts := make([]float64, t.steps())
	for _, member := range t.run.Members {
		next := 0
		for _, fault := range t.faults(member.Name) {
			for step := t.stepOf(fault.from); step <= t.stepOf(fault.to); step++ {
				if step >= next {
					counts[step], next = counts[step]+1, step+1
				}
			}
		}
	}
	return t.linearPlot("Members under a fault", counts)
}

func (t *timeline) lanes() (lanes []lane) {
	byKind := map[string][]bar{}
	for _, fault := range t.faults("") {
		width := math.Max(2, rounded(t.x(fault.to)-t.x(fault.from)))
		title := t.witness(fault.node, fault.kind, fault.from).String()
		byKind[fault.kind] = append(byKind[fault.kind], bar{t.x(fault.from), width, title})
	}
	for kind, bars := range byKind {
		lanes = append(lanes, lane{Kind: kind, Count: len(bars), Bars: bars})
	}
	sort.Slice(lanes, func(i, j int) bool { return lanes[i].Kind < lanes[j].Kind })
	for i := range lanes {
		lanes[i].Y = float64(i) * laneHeight
	}
	return lanes
}

// grouped writes a whole number with commas.
func grouped(number any) string {
	value, _ := strconv.ParseFloat(fmt.Sprint(number), 64)
	digits := strconv.FormatFloat(value, 'f', 0, 64)
	for at := len(digits) - 3; at > 0; at -= 3 {
		digits = digits[:at] + "," + digits[at:]
	}
	return digits
}

func writeReport(path string, a *audit, s *summary) error {
	t := &timeline{audit: a, seconds: 1}
	for _, event := range []string{"healing", "converged", "gave-up"} {
		t.seconds = math.Max(t.seconds, a.secondsAt(a.timeOf(event)))
	}
	t.stepSeconds = roundStep(t.seconds/40) / 10
	var times []tick
	for at := 0.0; at <= t.seconds; at += roundStep(t.seconds / 12) {
		times = append(times, tick{plotWidth * at / t.seconds, grouped(at) + " s"})
	}
	lanes := t.lanes()
	var page bytes.Buffer
	parsed := template.Must(template.New("report").Funcs(template.FuncMap{"grouped": grouped}).Parse(reportTemplate))
	if err := parsed.Execute(&page, map[string]any{
		"Summary": s, "Plots": append(t.loadPlots(), t.struckPlot()), "Times": times,
		"Healing": t.x(a.timeOf("healing")), "Lanes": lanes,
		"LanesHeight": float64(len(lanes)) * laneHeight, "LanesBox": float64(len(lanes))*laneHeight + 30,
	}); err != nil {
		return err
	}
	return os.WriteFile(path, page.Bytes(), 0o644)
}
