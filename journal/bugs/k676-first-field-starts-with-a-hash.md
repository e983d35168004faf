# K676: rows whose first field starts with `#` are ignored (no bug)

**Found by** a model tester of the clients, as a lead: the rows of a route `#7` in the first column did not count.

**Reason.** The manual defines such lines as comments, and a row that a user has commented out looks the same. It now says to quote the field.
