# If the log's last entries were lost, salvage revived ACLs and lifecycle rules

**State:** fixed. **Found by:** a tester of the operator's tools, who did not write the code.

**How it showed.** An object was made private, and a rule was removed. The bucket lost both entries with their marks. Salvage reported nothing as dropped, the object was public again, and the rule deleted a key.

**Cause.** Where only the members' notes showed the loss, the command took the bucket for one that was put back, and only recorded a restore.

**Fix.** That is now a loss like any other. The same held where an older checkpoint made a damaged one good.

**Options.** Salvage could refuse, and name `mayfly restore`. But that one is meant to serve a state as it was, with its settings.

**Cost.** Such a salvage now writes a checkpoint, and ends open uploads.

**Test.** `TestSalvageRevivesNoACLIfOnlyAMemberShowsTheLoss` in `internal/metadata/salvage`.
