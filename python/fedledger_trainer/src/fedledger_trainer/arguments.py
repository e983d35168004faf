"""Command lines of trainer programs."""

import argparse


class StoreOnce(argparse.Action):
    """Refuses a second value, which the default action would keep alone."""

    earlier_value: object = None

    def __call__(
        self,
        parser: argparse.ArgumentParser,
        namespace: argparse.Namespace,
        value: object,
        option_string: str | None = None,
    ) -> None:
        """Store value, or exit with a usage error."""
        if self.earlier_value not in (None, value):
            parser.error(f"{option_string} is given twice, but takes one value")
        self.earlier_value = value
        setattr(namespace, self.dest, value)
