package main

import (
	"fmt"
	"os"

	"github.com/perkv/perkv/internal/workload"
)

type benchMergeCommand struct {
	Files []string `arg:"" help:"Files written by 'perkv bench wallet --result-file'."`
	outputFlags
}

func (c *benchMergeCommand) Run() error {
	results := make([]*workload.Result, len(c.Files))
	pathsByContent := map[string]string{}
	for index, path := range c.Files {
		content, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		if other, isRepeated := pathsByContent[string(content)]; isRepeated {
			return fmt.Errorf("%s and %s hold the same result: expected each result once", other, path)
		}
		pathsByContent[string(content)] = path
		if results[index], err = workload.DecodeResult(content); err != nil {
			return fmt.Errorf("%s was not written by --result-file: %w", path, err)
		}
	}
	merged, err := workload.MergeResults(results)
	if err != nil {
		return err
	}
	return reportResult(c.outputFlags, merged)
}
