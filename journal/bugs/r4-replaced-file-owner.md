# R4: `depot force-voting` as root took `votes` from the service user

**Found** as a lead by a model reviewer of the code. A test confirmed that the replaced file belonged to root.

**Cause.** An atomic replacement kept the mode of the file, but not its owner. A new file also belonged to its creator.

**Fix.** A replacement keeps the owner and the group if the process may set them. Files that root creates in the data directory of a stopped daemon get the owner of that directory.

**Test.** `TestModifiedDataDirectoryKeepsItsOwner`, when run as root.

**Cost.** One more system call per replaced file.
