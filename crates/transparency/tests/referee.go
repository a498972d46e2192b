// The referee judges Tamsin's heads and proofs with golang.org/x/mod, the code behind Go's checksum
// database, which shares nothing with ours.
//
// It reads one case as JSON from each line of its input, and answers "ok" or what is wrong.
package main

import (
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"

	"golang.org/x/mod/sumdb/note"
	"golang.org/x/mod/sumdb/tlog"
)

type testCase struct {
	Keys        []string    // all of these must have signed every note
	Proof       string      // a c2sp.org/tlog-proof whose extra data is the leaf
	Earlier     string      // a signed head that the proof's head must extend
	Consistency []tlog.Hash // from the one to the other
}

func openHead(text string, keys []string) (tree tlog.Tree, err error) {
	var verifiers []note.Verifier
	for _, key := range keys {
		verifier, err := note.NewVerifier(key)
		if err != nil {
			return tree, err
		}
		verifiers = append(verifiers, verifier)
	}
	opened, err := note.Open([]byte(text), note.VerifierList(verifiers...))
	if err != nil {
		return tree, err
	}
	if len(opened.Sigs) != len(keys) {
		return tree, errors.New("a signature is missing")
	}
	lines := strings.Split(opened.Text, "\n")
	if tree.N, err = strconv.ParseInt(lines[1], 10, 64); err != nil {
		return tree, err
	}
	tree.Hash, err = tlog.ParseHash(lines[2])
	return tree, err
}

func judge(c testCase) error {
	proof, signed, _ := strings.Cut(c.Proof, "\n\n")
	head, err := openHead(signed, c.Keys)
	if err != nil {
		return err
	}
	lines := strings.Split(proof, "\n")
	if lines[0] != "c2sp.org/tlog-proof@v1" {
		return errors.New("not a tlog-proof")
	}
	leaf, err := base64.StdEncoding.DecodeString(strings.TrimPrefix(lines[1], "extra "))
	if err != nil {
		return err
	}
	index, err := strconv.ParseInt(strings.TrimPrefix(lines[2], "index "), 10, 64)
	if err != nil {
		return err
	}
	inclusion := make(tlog.RecordProof, len(lines)-3)
	for i, line := range lines[3:] {
		if inclusion[i], err = tlog.ParseHash(line); err != nil {
			return err
		}
	}
	if err := tlog.CheckRecord(inclusion, head.N, head.Hash, index, tlog.RecordHash(leaf)); err != nil {
		return err
	}
	earlier, err := openHead(c.Earlier, c.Keys)
	if err != nil {
		return err
	}
	return tlog.CheckTree(c.Consistency, head.N, head.Hash, earlier.N, earlier.Hash)
}

func main() {
	for input := json.NewDecoder(os.Stdin); input.More(); {
		var c testCase
		if err := input.Decode(&c); err != nil {
			panic(err)
		}
		if err := judge(c); err != nil {
			fmt.Println(strings.ReplaceAll(err.Error(), "\n", " "))
		} else {
			fmt.Println("ok")
		}
	}
}
