// Package spec holds the spin models of Tine's protocols. Its test checks each model and each mutant. See README.md.
package spec
