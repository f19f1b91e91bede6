package main

import (
	"fmt"
	"os"
	"sync"
	"time"

	"github.com/schollz/progressbar/v3"
	"golang.org/x/term"

	"github.com/perkv/perkv/internal/workload"
)

// logProgressInterval separates the progress lines of a phase when standard error is not a terminal.
const logProgressInterval = 2 * time.Second

// progressPrinter writes to standard error. On a terminal it redraws one line; otherwise it appends lines.
type progressPrinter struct {
	mutex          sync.Mutex
	isTerminal     bool
	phase          workload.Phase
	completedCount int64
	bar            *progressbar.ProgressBar
	lastLogTime    time.Time
}

func newProgressPrinter() *progressPrinter {
	return &progressPrinter{isTerminal: term.IsTerminal(int(os.Stderr.Fd()))}
}

func (p *progressPrinter) printPhase(phase workload.Phase, completedCount, totalCount int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if phase != p.phase {
		p.phase, p.completedCount, p.bar, p.lastLogTime = phase, 0, nil, time.Time{}
	} else if completedCount <= p.completedCount {
		return // Reports from concurrent workers arrive out of order.
	}
	p.completedCount = completedCount
	if p.isTerminal && totalCount > 0 {
		if p.bar == nil {
			fmt.Fprint(os.Stderr, "\r\x1b[K")
			p.bar = progressbar.Default(totalCount, string(phase))
		}
		_ = p.bar.Set64(completedCount) // Progress output is optional.
	} else if completedCount == totalCount || time.Since(p.lastLogTime) >= logProgressInterval {
		p.lastLogTime = time.Now()
		fmt.Fprintf(os.Stderr, "%s: %d of %d (%d%%)\n",
			phase, completedCount, totalCount, 100*completedCount/max(totalCount, 1))
	}
}

// resetPhase lets the latest phase start again.
func (p *progressPrinter) resetPhase() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.phase = ""
}

func (p *progressPrinter) printSample(sample workload.Sample) {
	p.printText(!p.isTerminal, fmt.Sprintf("%4d s %6d transfers/s p99 %6.1f ms %7d reads/s p99 %6.1f ms %d errors",
		sample.Second, sample.TransferCount, sample.TransferP99MS, sample.ReadCount, sample.ReadP99MS, sample.ErrorCount))
}

// printEvent prints a line that later progress does not overwrite.
func (p *progressPrinter) printEvent(format string, arguments ...any) {
	p.printText(true, fmt.Sprintf(format, arguments...))
}

func (p *progressPrinter) printText(isPermanent bool, text string) {
	if p.isTerminal {
		text = "\r\x1b[K" + text
	}
	if isPermanent {
		text += "\n"
	}
	fmt.Fprint(os.Stderr, text)
}
