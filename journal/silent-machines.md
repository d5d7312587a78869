Stands

# A silent gateway or leader is passed by in a fifth of a second

Fixed limits had to suit the slowest machine. The limit now [follows the delays](../internal/base/patience/patience.go) that a peer has lately shown, and passing it only asks a second party.
