package api

import (
	"encoding/json"
	"errors"
)

// Reported is an auditor's answer to evidence that it has taken.
type Reported struct {
	Forked string `json:"forked"` // the log's origin
}

// CheckReported tells that answer from the success that a portal or a wrong server gives to anything.
func CheckReported(answer []byte) error {
	var said Reported
	if json.Unmarshal(answer, &said) != nil || said.Forked == "" {
		return errors.New("the answer is not an auditor's")
	}
	return nil
}
