// Command mayfly-sandbox is the product's function behind the lab's network card.
// The stand-in scheduler runs it in place of mayfly-function.
package main

import (
	"log"

	"mayfly/internal/fleet/function"
	"mayfly/lab/fakelambda/sandbox"
)

func main() {
	card, err := sandbox.Open()
	if err != nil {
		log.Fatal(err)
	}
	function.Run(card.Dial)
}
