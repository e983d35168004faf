# R20: trainers logged three base models in one round

**Found by** a model tester of the unit, once in about 530 rounds under random faults. Two runs with 1,232 trainings did not repeat it, and its files are gone.

**Result.** No separate bug was found. A unit verifies the hash of every copy before it decodes it, and its key selects one of two variants, so units write at most two base files in a round. Two things can give a third hash. That tester's fault injector overwrote files in the data directory, including the trainer's input. A trainer that survived a killed unit also read a later round's base file under its old round number; another model tester reproduced that, and [it is fixed](k1-orphaned-trainer.md). Neither is proven to be what was seen.
