"""Gives each request the random state that a new process would have."""

import random
import secrets

import numpy as np
import torch

_STATE_AT_IMPORT = random.getstate()


class RandomState:
    """The state in which the script has left the global generators of torch, NumPy and random."""

    def __init__(self) -> None:
        # The default seed of torch has 64 random bits.
        self._is_torch_seeded = torch.initial_seed() < 2**32
        # numpy.random.seed discards the default seed sequence.
        self._is_numpy_seeded = np.random.get_bit_generator().seed_seq is None
        self._torch_state, self._python_state = torch.get_rng_state(), random.getstate()
        # The module random keeps no seed, and the script may have set one before this import.
        self._is_python_seeded = (
            self._python_state != _STATE_AT_IMPORT or self._is_torch_seeded or self._is_numpy_seeded
        )

    def restore_generators(self, seed: int | None) -> None:
        """Restore the generators that the script has seeded, and give the others seed.

        A seed of None selects a secret one.
        """
        seed = secrets.randbits(64) if seed is None else seed
        if self._is_torch_seeded:
            torch.set_rng_state(self._torch_state)
        else:
            # torch.manual_seed also formats a stack trace for each kind of accelerator.
            torch.default_generator.manual_seed(seed)
        if not self._is_numpy_seeded:
            np.random.seed(divmod(seed, 2**32))
        if self._is_python_seeded:
            random.setstate(self._python_state)
        else:
            random.seed(seed)
