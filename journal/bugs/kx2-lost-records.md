# KX2: an hour got two noisy values without a common record

**Found by** a model reviewer of the privacy rules, as a recorded limit.

**A unit that lost all records.** A unit of the genesis in the first four weeks, or any unit with receipts in a network that started at version 1, presumed that a missing record had never existed. With a corrected count or another zone it drew again. Now a unit writes the empty file `used-noise` beside its first record, and that file, or a receipt of a later version, makes it wait for new readings. `TestOnlyAFirstUnitUsesEarlierHours` shows it. The cost is a week without training for such a unit.

**Still open: two units that share no storage.** Containers without a common noise mount cannot learn of each other. The same holds for a unit of the genesis that keeps only its key. Equal values without communication would have to be a function of the sensor file alone, and an observer could then compute the noise for each guess of a count. Refusing to train in a container without the mount would stop the common case of one unit per device, and still not show that two mounts are the same. [The options for several networks](../privacy.md#several-networks-on-one-device) lists the other attempts. `TestUnitsWithoutACommonDirectoryShareEachNoisyCount` and `TestUnitThatKeepsOnlyItsKeyDrawsNoSecondNoisyCount` are expected to fail.
