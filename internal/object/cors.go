package object

// CORSRule says what the pages of some origins may ask of a bucket. It gives no rights: a request still needs its signature.
type CORSRule struct {
	ID string
	// Each of Origins and Headers may have one "*", which stands for any text.
	Origins []string
	Methods []string
	Headers []string // that a request may have
	Exposed []string // the headers of an answer that a page may read
	MaxAge  *int     // the seconds for which a browser may remember a preflight
}
