"""Gives each request the random state that a new process would have."""

import random
import secrets
from collections.abc import Sequence

import numpy as np
import numpy.typing as npt
import torch

# Parameters of the Mersenne Twister, which both random and the global generator of NumPy are.
_WORD_COUNT, _MIDDLE_DISTANCE, _TWIST_MASK, _TOP_BIT = 624, 397, 0x9908B0DF, 2**31
_MAX_DRAWN_BLOCKS = 8192

_Words = npt.NDArray[np.uint32]


def _scramble_words(words: _Words, factor: int) -> _Words:
    return ((words ^ words >> 30) * np.uint32(factor)).astype(np.uint32, copy=False)


def _has_seed(words: _Words, base: _Words) -> bool:
    """Report whether words are the initial state for a seed, and not for random entropy.

    An integer seed of NumPy gives a chain of words. For other seeds this inverts init_by_array,
    which starts from base. A seed recurs in the resulting key, whereas entropy has 624 words.
    """
    indexes = np.arange(_WORD_COUNT, dtype=np.uint32)
    if np.array_equal(words[2:], _scramble_words(words[1:-1], 1812433253) + indexes[2:]):
        return True
    first_pass = (words[3:] + indexes[3:]) ^ _scramble_words(words[2:-1], 1566083941)
    key = np.sort(first_pass[1:] - (base[4:] ^ _scramble_words(first_pass[:-1], 1664525)))
    return bool(np.count_nonzero(key[1:] != key[:-1]) < _WORD_COUNT // 2)


def _compute_previous_block(words: _Words) -> _Words:
    """Invert the twist with which a Mersenne Twister replaces its words when they are used up."""
    sequence = np.concatenate([np.zeros_like(words), words])
    # Word i of the previous block follows from the words at i + 396, 397, 623 and 624.
    for start, end in (_WORD_COUNT // 2, _WORD_COUNT), (0, _WORD_COUNT // 2):
        twisted = (
            sequence[start + _WORD_COUNT - 1 : end + _WORD_COUNT]
            ^ sequence[start + _MIDDLE_DISTANCE - 1 : end + _MIDDLE_DISTANCE]
        )
        low_bits = twisted >> 31
        joined = (twisted ^ low_bits * np.uint32(_TWIST_MASK)) << 1 | low_bits
        sequence[start:end] = joined[1:] & _TOP_BIT | joined[:-1] & (_TOP_BIT - 1)
    return sequence[:_WORD_COUNT]


def _is_seeded(state: Sequence[int]) -> bool:
    """Report whether a Mersenne Twister started from a seed, which its module does not record.

    The search ends _MAX_DRAWN_BLOCKS before state.
    """
    words = np.array(state[:_WORD_COUNT], dtype=np.uint32)
    base = np.random.RandomState(19650218).get_state(legacy=False)["state"]["key"]
    for _ in range(_MAX_DRAWN_BLOCKS):
        if _has_seed(words, base):
            return True
        if words[0] == _TOP_BIT:  # Entropy sets this first word too.
            return False
        words = _compute_previous_block(words)
    return False


def _is_numpy_seeded() -> bool:
    """Report whether the script has called numpy.random.seed with a seed other than None."""
    generator = np.random.get_bit_generator()
    # numpy.random.seed discards the default seed sequence.
    return generator.seed_seq is None and _is_seeded(generator.state["state"]["key"])


class RandomState:
    """The state in which the script has left the global generators of torch, NumPy and random."""

    def __init__(self) -> None:
        # The default seed of torch has 64 random bits.
        self._is_torch_seeded = torch.initial_seed() < 2**32
        self._is_numpy_seeded = _is_numpy_seeded()
        self._torch_state, self._python_state = torch.get_rng_state(), random.getstate()
        self._is_python_seeded = _is_seeded(self._python_state[1])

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
