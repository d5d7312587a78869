package protocol

// These pass between `mayfly expire` and a gateway. A gateway of release 62376a93 ignores them.
const (
	// RulesHeader names a bucket's lifecycle rules, in the answer that has them.
	RulesHeader = "X-Mayfly-Rules"
	// IfRulesHeader makes a change of those rules fail with 412, unless they still have that name. Without any rules, it is object.NoRules.
	IfRulesHeader = "X-Mayfly-If-Rules"
	// AskAgesHeader asks a listing to give, in place of each LastModified, the time from which lifecycle rules count the object's age.
	AskAgesHeader = "X-Mayfly-Ask-Ages"
)
