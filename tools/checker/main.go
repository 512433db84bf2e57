// Checker tests what `tallyfold chaos` recorded against the ledger's promises. It shares no code
// with the node: it runs every transaction through a model of its own, and computes every root.
//
// It writes report.html beside the record and prints a summary as JSON. It exits with 1 if a
// promise was broken, and with 2 if it could not check.
package main

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
)

func main() {
	if len(os.Args) != 2 {
		fmt.Fprintln(os.Stderr, "usage: checker RECORD_DIRECTORY")
		os.Exit(2)
	}
	violations, err := checkDirectory(os.Args[1])
	if err != nil {
		fmt.Fprintln(os.Stderr, "checker:", err)
		os.Exit(2)
	}
	if violations > 0 {
		os.Exit(1)
	}
}

func checkDirectory(directory string) (violations int, err error) {
	record, err := openRecord(directory)
	if err != nil {
		return 0, err
	}
	audit, err := runAudit(record)
	if err != nil {
		return 0, err
	}
	summary := summarize(audit)
	for _, check := range summary.Checks {
		for _, example := range check.Examples {
			fmt.Fprintf(os.Stderr, "%s: %s\n", check.Name, example)
		}
	}
	if err := writeReport(filepath.Join(directory, "report.html"), audit, summary); err != nil {
		return 0, err
	}
	return summary.Violations, json.NewEncoder(os.Stdout).Encode(summary)
}
