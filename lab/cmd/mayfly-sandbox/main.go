// Command mayfly-sandbox is the product's function behind the lab's network card.
// The stand-in scheduler runs it in place of mayfly-function, and the lab's hosts run it with an argument.
package main

import (
	"log"
	"os"

	"mayfly/internal/fleet/function"
	"mayfly/lab/fakelambda/hosted"
	"mayfly/lab/fakelambda/sandbox"
)

func main() {
	if len(os.Args) > 1 {
		if err := hosted.Run(os.Args[1]); err != nil {
			log.Fatal(err)
		}
		return
	}
	card, err := sandbox.Open()
	if err != nil {
		log.Fatal(err)
	}
	function.Run(card.Dial)
}
