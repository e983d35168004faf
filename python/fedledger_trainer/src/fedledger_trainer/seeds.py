"""Gives each request the random state that a new process would have."""

import random
import secrets
from collections.abc import Sequence

import numpy as np
import torch

_STATE_AT_IMPORT = random.getstate()
_WORD_COUNT = 624
_MAX_DRAWN_BLOCKS = 4096


def _has_short_key(words: Sequence[int]) -> bool:
    """Report whether a Mersenne Twister has been seeded with words, and has drawn nothing since.

    This inverts its initialization, init_by_array. A seed recurs in the resulting key,
    whereas an unseeded generator has 624 random words.
    """
    base, first_pass = [19650218], list(words)
    for index in range(1, _WORD_COUNT):
        base.append((_scramble_word(base[-1], 1812433253) + index) % 2**32)
    for index in range(3, _WORD_COUNT):
        first_pass[index] = (words[index] + index) % 2**32 ^ _scramble_word(
            words[index - 1], 1566083941
        )
    key = {
        (first_pass[index] - (base[index] ^ _scramble_word(first_pass[index - 1], 1664525))) % 2**32
        for index in range(4, _WORD_COUNT)
    }
    return len(key) < _WORD_COUNT // 2


def _scramble_word(word: int, factor: int) -> int:
    return (word ^ word >> 30) * factor % 2**32


def _is_python_seeded() -> bool:
    """Report whether the script has called random.seed, which the module does not record."""
    words = random.getstate()[1][:_WORD_COUNT]
    # Every initialization sets this first word, also random.seed(None).
    if words[0] == 2**31:
        return _has_short_key(words)
    if _has_short_key(_STATE_AT_IMPORT[1][:_WORD_COUNT]):
        return True
    generator = random.Random()
    generator.setstate(_STATE_AT_IMPORT)
    for _ in range(_MAX_DRAWN_BLOCKS):
        if generator.getstate()[1][:_WORD_COUNT] == words:
            return False
        generator.getrandbits(32 * _WORD_COUNT)
    return True


def _is_numpy_seeded() -> bool:
    """Report whether the script has called numpy.random.seed with a seed other than None."""
    generator = np.random.get_bit_generator()
    # numpy.random.seed discards the default seed sequence.
    if generator.seed_seq is not None:
        return False
    words = [int(word) for word in generator.state["state"]["key"]]
    # None and an array set this first word. An integer is the first word itself.
    is_integer_seed = words[1] == (_scramble_word(words[0], 1812433253) + 1) % 2**32
    return words[0] != 2**31 or is_integer_seed or _has_short_key(words)


class RandomState:
    """The state in which the script has left the global generators of torch, NumPy and random."""

    def __init__(self) -> None:
        # The default seed of torch has 64 random bits.
        self._is_torch_seeded = torch.initial_seed() < 2**32
        self._is_numpy_seeded = _is_numpy_seeded()
        self._torch_state, self._python_state = torch.get_rng_state(), random.getstate()
        self._is_python_seeded = _is_python_seeded()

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
