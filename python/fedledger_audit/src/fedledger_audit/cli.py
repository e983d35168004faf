"""The command line. It prints one JSON object, also after a failure."""

import argparse
import json
import sys
from collections.abc import Sequence
from dataclasses import asdict
from pathlib import Path

from fedledger_audit.audit import Auditor, Options
from fedledger_audit.codec import decode_float
from fedledger_audit.errors import AuditError, UnavailableError
from fedledger_audit.task_records import DEFAULT_TASK, TASK_NAME_PATTERN
from fedledger_audit.tasks import RoundResult
from fedledger_audit.transfer import URL_PREFIXES
from fedledger_audit.validation import parse_genesis_file

EXIT_CODES = """exit codes: 0 verified, 1 verification failed, 2 usage error,
3 unreachable, interrupted or not yet available, 4 content expired"""


class StoreOnce(argparse.Action):
    """Refuses an empty value, and a second one, which the default action would keep alone."""

    earlier_value: object = None

    def __call__(
        self,
        parser: argparse.ArgumentParser,
        namespace: argparse.Namespace,
        value: object,
        option_string: str | None = None,
    ) -> None:
        if value == "":
            parser.error(f"{option_string} is empty")
        if self.earlier_value not in (None, value):
            parser.error(f"{option_string} is given twice, but takes one value")
        self.earlier_value = value
        setattr(namespace, self.dest, value)


def parse_round(text: str) -> int:
    if not text.isdecimal() or int(text) < 1:
        raise argparse.ArgumentTypeError(f"{text!r} is not a round number; rounds start at 1")
    return int(text)


def parse_task(text: str) -> str:
    if not TASK_NAME_PATTERN.fullmatch(text):
        raise argparse.ArgumentTypeError(f"{text!r} is not a task name")
    return text


def parse_arguments(argv: Sequence[str] | None) -> tuple[bytes, Options]:
    """Returns the content of the genesis file and the options, or exits with code 2."""
    parser = argparse.ArgumentParser(
        prog="fedledger-audit",
        description="Verify a fedledger network and recompute its models.",
        epilog=EXIT_CODES,
    )
    parser.register("action", None, StoreOnce)
    parser.add_argument(
        "--genesis",
        type=Path,
        default="genesis.json",
        metavar="FILE",
        help="the only trusted input (default: genesis.json)",
    )
    source = parser.add_mutually_exclusive_group()
    source.add_argument(
        "--store",
        action="append",
        default=[],
        metavar="URL",
        help="read from this store or mirror (repeatable; default: all depots)",
    )
    source.add_argument("--archive", metavar="DIR", help="audit an archive's directory or URL")
    parser.add_argument(
        "--task", type=parse_task, default="default", metavar="NAME", help="audit the task NAME"
    )
    parser.add_argument("--ledger-only", action="store_true", help="skip blobs and model files")
    parser.add_argument("--round", type=parse_round, metavar="R", help="select only round R")
    parser.add_argument("--first-round", type=parse_round, metavar="R", help="select from round R")
    parser.add_argument("--last-round", type=parse_round, metavar="R", help="select up to round R")
    arguments = parser.parse_args(argv)
    first_round, last_round = arguments.first_round, arguments.last_round
    if arguments.round and (first_round or last_round):
        parser.error("--round excludes --first-round and --last-round")
    if first_round and last_round and first_round > last_round:
        parser.error("--first-round is greater than --last-round")
    try:
        genesis_data = arguments.genesis.read_bytes()
    except OSError as error:
        parser.error(f"--genesis: {error}")
    for location in arguments.store:
        if "://" in location and not location.startswith(URL_PREFIXES):
            parser.error(f"--store: {location} is neither an http or https URL nor a directory")
    if arguments.archive and not arguments.archive.startswith(URL_PREFIXES):
        try:
            if not Path(arguments.archive).is_dir():
                parser.error(f"--archive: {arguments.archive} is no directory")
        except OSError as error:
            parser.error(f"--archive: {error}")
    return genesis_data, Options(
        locations=[arguments.archive] if arguments.archive else arguments.store,
        is_archive=bool(arguments.archive),
        is_ledger_only=arguments.ledger_only,
        first_round=arguments.round or first_round,
        last_round=arguments.round or last_round,
        task=DEFAULT_TASK if arguments.task == "default" else arguments.task,
    )


def describe_round(result: RoundResult, content: str) -> dict[str, object]:
    exclusions = result.manifest.exclusions if result.manifest else ()
    return asdict(result.summary) | {
        "median_loss": float(str(decode_float(result.summary.median_loss))),
        "exclusions": [asdict(exclusion) for exclusion in exclusions],
        "content": content,
        "task": result.summary.task or "default",
    }


def main(argv: Sequence[str] | None = None) -> int:
    genesis_data, options = parse_arguments(argv)
    rounds: list[dict[str, object]] = []
    report: dict[str, object] = {"verified": False, "rounds": rounds}
    failure: AuditError | None = None
    try:
        genesis_file = parse_genesis_file(genesis_data)
        report["network_id"] = genesis_file.network_id
        print(f"fingerprint {genesis_file.network_id.hex()}", file=sys.stderr)
        auditor = Auditor(genesis_file, options)
        report["checkpoint"] = asdict(auditor.reader.checkpoint)
        for result, content in auditor.verify_rounds():
            rounds.append(describe_round(result, content))
        report["verified"] = True
    except AuditError as error:
        failure = error
    except KeyboardInterrupt:
        failure = UnavailableError("interrupted")
    if failure:
        report["error"] = {"message": str(failure), "exit_code": failure.exit_code}
        print(f"error: {failure}", file=sys.stderr)
    print(json.dumps(report, indent=1, default=bytes.hex))
    return failure.exit_code if failure else 0
