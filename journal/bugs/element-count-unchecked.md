# EncodeUpdate accepted a tensor with too few elements

**Found by** a model tester of clients, by reading; the test reproduced it.

**Symptom.** A Go trainer that returned fewer elements than its shape got an update instead of an error.

**Cause.** The check of a model against its schema compared only the shape.

**Fix.** It also compares the number of elements.

**Test.** `TestEncodeUpdateRefusesElementsThatDoNotMatchTheShape`.

**Cost.** None.
