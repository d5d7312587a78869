package object

// TokenPrefix begins the session token of every expiring key, so that an agent can tell ours from those of a cloud.
const TokenPrefix = "mayfly."
