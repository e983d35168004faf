"""Writes golden data to the new directory that its argument names, by running a devnet.

The data directories and the receipt are those after the first rounds. The network then resumes,
trains with every encoding and optimizer, with and without weights, metrics and evaluators, releases
a model, returns to it, commits every kind of proposal but upgrade and time-offset, corrects a
rollback, adds and removes a depot, delays and cancels replacements, and runs four tasks, two of
them with a tenure. It is exported as the archive of the default task, and as a continuous archive
of the last rounds of the task "second", which has a frozen base. The directory "final" has the data
directories after all that, with a delayed replacement pending.
"""

import json
import shlex
import shutil
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import Any

import numpy as np
from safetensors.numpy import load_file, save_file

REPOSITORY = Path(__file__).resolve().parents[3]
TIMEOUT_SECONDS = 120
PERIOD_SECONDS = 3
OPERATOR_KEYS = tuple(f"depot-{index}/operator.key" for index in range(5))
COPIED_PATHS = {
    "genesis.json": "genesis.json",
    "validator": "depot-0/validator-data",
    "validator.key": "depot-0/validator.key",
    "store": "depot-0/store-0-data",
    "store.key": "depot-0/store.key",
}

RoundRecord = dict[str, Any]


class Network:
    """Runs fedledger commands in the directory of a devnet."""

    def __init__(self, binary: Path, directory: Path) -> None:
        self.binary = binary
        self.directory = directory
        self.proposal_count = 0

    def run_command(self, arguments: str) -> str:
        command = [str(self.binary), *shlex.split(arguments)]
        result = subprocess.run(command, cwd=self.directory, text=True, capture_output=True)
        if result.returncode:
            raise RuntimeError(f"fedledger {arguments} failed: {result.stderr}")
        return result.stdout.strip()

    @contextmanager
    def run_daemon(self, arguments: str) -> Iterator[subprocess.Popen[str]]:
        command = [str(self.binary), *shlex.split(arguments)]
        with subprocess.Popen(
            command, cwd=self.directory, stdout=subprocess.PIPE, text=True
        ) as process:
            try:
                yield process
            finally:
                process.terminate()

    def commit_proposal(self, action: str, key_files: tuple[str, ...] = OPERATOR_KEYS) -> None:
        self.proposal_count += 1
        file_name = f"proposal-{self.proposal_count}.json"
        self.run_command(f"proposal create {action} --output {file_name}")
        for key_file in key_files:
            self.run_command(f"proposal sign {file_name} --key {key_file}")
        model_flag = f"--model {action.split()[1]}" if action.startswith("replace-model") else ""
        self.run_command(f"proposal submit {file_name} {model_flag}")

    def generate_key(self, name: str) -> str:
        self.run_command(f"key generate {name}.key")
        return self.run_command(f"key show {name}.key")

    def list_rounds(self, task: str = "default") -> list[RoundRecord]:
        report = json.loads(self.run_command(f"audit --ledger-only --json --task {task}"))
        return list(report["rounds"])

    def wait_for_delays(self) -> None:
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while "delays" in json.loads(self.run_command("status --json")):
            if time.monotonic() > deadline:
                raise TimeoutError(f"a delay has not ended in {TIMEOUT_SECONDS} s")
            time.sleep(0.2)

    def wait_for_round(
        self, is_expected: Callable[[RoundRecord], bool], task: str = "default"
    ) -> int:
        """Returns the number of the first matching round that opens after this call."""
        open_round = self.list_rounds(task)[-1]["round"] + 1
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            for record in self.list_rounds(task):
                if record["round"] > open_round and is_expected(record):
                    return int(record["round"])
            time.sleep(0.2)
        raise TimeoutError(f"no round satisfied {is_expected.__name__} in {TIMEOUT_SECONDS} s")


def is_aggregated(record: RoundRecord) -> bool:
    return bool(record["outcome"] == "aggregated")


def is_skipped(record: RoundRecord) -> bool:
    return bool(record["reason"] == "skipped")


def has_too_few_updates(record: RoundRecord) -> bool:
    return bool(record["reason"] == "too_few_updates")


def has_bound_exclusion(record: RoundRecord) -> bool:
    return any(exclusion["rule"] == "l2_bound" for exclusion in record.get("exclusions") or [])


def has_scored_release(record: RoundRecord) -> bool:
    decision = record.get("decision", {})
    is_scored = decision.get("verdict") in ("no_worse", "clearly_better")
    return is_scored and decision["effect"] == "released"


def has_unapproved_candidate(record: RoundRecord) -> bool:
    return bool(record.get("decision", {}).get("effect") == "unapproved")


def has_return(record: RoundRecord) -> bool:
    return bool(record.get("decision", {}).get("effect") == "returned")


def write_batchnorm_model(path: Path) -> None:
    """Writes a quantized tensor, a lookup table, a tensor to freeze, statistics and a counter."""
    generator = np.random.default_rng(1)
    weight = generator.normal(0, 0.1, (13, 80)).astype(np.float32)
    tensors: dict[str, Any] = {
        "hidden.weight": weight,
        "hour_embedding.weight": np.zeros((300, 5), np.float32),
        "hidden.bias": np.zeros(13, np.float32),
        'máscara "frozen"': np.array([0, 1, -np.inf], np.float32),
        "empty": np.zeros((0, 2), np.float32),
        "norm.running_mean": np.zeros(13, np.float32),
        "norm.running_var": np.linspace(0, 1, 13, dtype=np.float32),
        "norm.num_batches_tracked": np.zeros((), np.int64),
    }
    save_file(tensors, path)


def add_frozen_base(network: Network) -> None:
    """Adds a tensor that is just large enough for a base. The built-in trainer never reads it."""
    network.run_command("model get --task second --training --output second.safetensors")
    tensors = load_file(network.directory / "second.safetensors")
    tensors["base"] = np.arange(2**18 + 1).astype(np.uint8)
    save_file(tensors, network.directory / "adapted.safetensors")
    network.commit_proposal(
        "replace-model adapted.safetensors --task second --freeze base --l2-bound 1 "
        "--encoding 1bit/8 --delay 1s"
    )
    network.wait_for_delays()
    released_round = network.wait_for_round(is_aggregated, "second")
    network.commit_proposal(f"force-release {released_round} --task second")
    network.commit_proposal("parameters --task second --replay-window 5")


def copy_data_directories(network: Network, output_directory: Path) -> None:
    receipt = min(network.directory.glob("unit-*/unit-data/receipts/*.json"))
    shutil.copy(receipt, output_directory / "receipt.json")
    shutil.copytree(receipt.parents[1], output_directory / "unit")
    for name, source in COPIED_PATHS.items():
        copy = shutil.copytree if (network.directory / source).is_dir() else shutil.copy
        copy(network.directory / source, output_directory / name)


def copy_final_directories(network: Network, output_directory: Path) -> None:
    """Copies a unit that has trained the task "second" on its frozen base."""
    copies = network.directory.glob("unit-*/unit-data/tasks/second/last-copy.bin")
    unit_directory = max(copies, key=lambda path: path.stat().st_mtime).parents[2]
    shutil.copytree(unit_directory, output_directory / "unit")
    for name in ("validator", "store"):
        shutil.copytree(network.directory / COPIED_PATHS[name], output_directory / name)


def change_membership(network: Network) -> None:
    delegate, old_key, new_key, operator = map(
        network.generate_key, ["delegate", "old", "new", "operator"]
    )
    (network.directory / "old.csv").write_text(f"key,name\n{old_key},Plaza Independencia\n")
    (network.directory / "new.csv").write_text(f"key\n{new_key}\n")
    network.commit_proposal("enroll old.csv")
    network.commit_proposal(f"delegate {delegate} 2")
    network.wait_for_round(has_too_few_updates)
    network.commit_proposal(f"swap {delegate} {old_key} {new_key}", ("delegate.key",))
    network.commit_proposal(
        "endpoints depot-6 --validator-address 127.0.0.1:1", ("depot-6/operator.key",)
    )
    network.run_command(
        f"depot init --name spare --host 127.0.0.1 --port 2 --operator-key {operator} "
        "--directory spare"
    )
    network.commit_proposal("replace-depot depot-6 spare/depot.json")
    network.wait_for_round(has_too_few_updates)
    network.commit_proposal("revoke new.csv")


def find_free_ports(port_count: int) -> int:
    """Returns the first of port_count free ports, between those of devnets and ephemeral ones."""
    for first_port in range(16384, 32768, port_count):
        with suppress(OSError), ExitStack() as servers:
            for port in range(first_port, first_port + port_count):
                servers.enter_context(socket.create_server(("127.0.0.1", port)))
            return first_port
    raise OSError(f"found no {port_count} consecutive free ports")


def exchange_depot(network: Network, daemons: ExitStack) -> None:
    """Adds an eighth depot and removes the seventh, which leaves a vacant slot."""
    network.commit_proposal("parameters --round-period 3s")
    port = find_free_ports(4)
    network.run_command(
        f"depot init --name added --host 127.0.0.1 --port {port} --directory added "
        f"--monitoring-port {port + 2} --operator-key {network.generate_key('added')}"
    )
    shutil.copy(network.directory / "genesis.json", network.directory / "added")
    for role in ("validator", "store"):
        daemons.enter_context(network.run_daemon(f"{role} --config added/{role}.toml"))
    network.commit_proposal("add-depot added/depot.json")
    for _ in range(2):
        network.wait_for_round(is_aggregated)
    network.commit_proposal("remove-depot spare", (*OPERATOR_KEYS, "added.key"))
    network.wait_for_round(is_aggregated)


def withhold_approval(network: Network) -> None:
    """Lists evaluators that never run, and then none."""
    evaluators = (f"depot-{index}={network.generate_key(f'absent-{index}')}" for index in range(5))
    network.commit_proposal(f"parameters --evaluators {','.join(evaluators)}")
    network.wait_for_round(has_unapproved_candidate)
    network.commit_proposal("parameters --evaluators= --metrics= --max-example-count 0")


def abandon_round(network: Network) -> None:
    """Abandons a round right after it has opened, so that the proposal arrives in time."""
    network.commit_proposal(f"abandon {network.wait_for_round(has_too_few_updates) + 1}")


def expire_first_round(network: Network) -> None:
    retained_count = sum(map(is_aggregated, network.list_rounds())) - 1
    network.commit_proposal(f"retention --retain-blobs {retained_count} --retain-models forever")
    network.commit_proposal("retention --retain-blobs forever --retain-models forever")


def correct_rollback(network: Network, released_round: int) -> None:
    """Commits a rollback to before released_round, and in the same round one that replaces it."""
    network.commit_proposal("parameters --round-period 12s --release-interval 100")
    last_round = network.wait_for_round(is_aggregated)
    network.commit_proposal(f"rollback {released_round - 1}")
    network.commit_proposal(f"rollback {last_round}")
    network.wait_for_round(is_aggregated)
    if network.list_rounds()[-2].get("released"):
        raise RuntimeError(f"the rollbacks after round {last_round} committed in different rounds")


def delay_replacements(network: Network) -> None:
    """Cancels one replacement, invalidates one, and rolls back during the delay of a third.

    Their model has too many short tensors to align them all.
    """
    tensors = load_file(network.directory / "batchnorm.safetensors")
    tensors |= {f"short.{index}": np.zeros(3, np.float32) for index in range(20)}
    save_file(tensors, network.directory / "short.safetensors")
    replacement = (
        "replace-model short.safetensors --freeze '*frozen*' --l2-bound 1,0.5,8 --encoding 1bit"
    )
    delay = f"--delay {4 * PERIOD_SECONDS}s"
    network.commit_proposal(f"{replacement} --delay 1h")
    rollback_round = network.wait_for_round(is_aggregated)
    network.commit_proposal("cancel-replacement")
    network.commit_proposal(f"{replacement} {delay} --sample-size 2")
    network.commit_proposal("parameters --min-updates 3")
    network.wait_for_delays()
    network.commit_proposal(f"{replacement} {delay}")
    network.commit_proposal(f"rollback {rollback_round}")
    network.wait_for_delays()
    network.wait_for_round(is_aggregated)


def run_tasks(network: Network) -> tuple[int, int]:
    """Returns a range of rounds in which "second" is idle, overdue and rolled back."""
    network.commit_proposal("parameters --sample-size 1 --min-updates 1 --tenure 3")
    first_round = network.wait_for_round(is_skipped, "second")
    units = json.loads((network.directory / "genesis.json").read_text())["genesis"]["units"]
    (network.directory / "listed.csv").write_text(
        "\n".join(["key", *(u["key"] for u in units[:4])])
    )
    source_round = max(r["round"] for r in network.list_rounds("second") if is_aggregated(r))
    small_sample = f"--from-task second --round {source_round} --sample-size 1 --min-updates 1"
    network.commit_proposal("resume-task second")
    network.commit_proposal(f"add-task listed {small_sample} --units listed.csv --round-interval 2")
    network.commit_proposal(
        f"add-task fraction {small_sample} --fraction 0.9 --tenure 2 --delay 1s"
    )
    network.wait_for_delays()
    network.commit_proposal(
        "replace-model adapted.safetensors --task second --freeze base --l2-bound 2 --delay 1h"
    )
    rollback_round = network.wait_for_round(is_aggregated, "second")
    network.commit_proposal("parameters --aggregation-timeout 1ms")
    network.commit_proposal(f"rollback {rollback_round} --task second")
    network.wait_for_round(is_skipped, "second")  # The round before it was overdue.
    network.commit_proposal("remove-task listed")
    return first_round, network.wait_for_round(is_aggregated, "second")


def commit_proposals(network: Network) -> None:
    network.wait_for_round(has_bound_exclusion)
    expire_first_round(network)
    add_frozen_base(network)
    network.commit_proposal("pause-task second")
    write_batchnorm_model(network.directory / "batchnorm.safetensors")
    network.commit_proposal(
        "replace-model batchnorm.safetensors --freeze '*frozen*' --l2-bound 1,0.5,8 "
        "--encoding 1bit --sample-size 6 --min-updates 2 --release-interval 2 "
        "--server-optimizer yogi"
    )
    rollback_round = network.wait_for_round(has_scored_release)
    network.commit_proposal("parameters --server-optimizer sgd --server-learning-rate 0.7")
    withhold_approval(network)
    network.commit_proposal("encoding weights 2bit")
    network.commit_proposal("parameters --trainer-config poison")
    network.wait_for_round(has_return)
    network.commit_proposal("hold-release")
    network.commit_proposal("encoding weights int8")
    network.commit_proposal("parameters --trainer-config noise --replay-window 3")
    network.commit_proposal(f"force-release {network.wait_for_round(is_aggregated)}")
    network.commit_proposal(
        "parameters --trainer-config idle --round-period 4s --stop-names private "
        "--time-zone America/Montevideo"
    )
    abandon_round(network)
    change_membership(network)
    network.commit_proposal("resume-release")
    network.commit_proposal(f"rollback {rollback_round}")
    network.commit_proposal(
        "parameters --trainer-config noise --momentum 0.5 --server-learning-rate 0"
    )
    correct_rollback(network, rollback_round)


def record_network(network: Network, output_directory: Path) -> None:
    trainer = shlex.join([sys.executable, str(Path(__file__).resolve().with_name("trainer.py"))])
    network.run_command(
        "devnet --directory . --rounds 2 --simulated-units 3 --compromised-units 1 --dropout 0 "
        f"--unit-processes 3 --sample-size 3 --min-updates 1 --period {PERIOD_SECONDS}s "
        f"--tasks second --encoding 1bit/8 --trainer {shlex.quote(trainer)} --evaluators "
        "--server-optimizer adam --max-example-count 480 --unmasked-example-counts "
        "--metrics accuracy=0:1:unmasked,error=-10:10"
    )
    copy_data_directories(network, output_directory)
    time.sleep(3 * PERIOD_SECONDS)  # The outage makes the ledger skip round numbers.
    with ExitStack() as daemons:
        devnet = daemons.enter_context(network.run_daemon("devnet --directory ."))
        assert devnet.stdout is not None
        next(line for line in devnet.stdout if line.startswith("round"))
        commit_proposals(network)
        exchange_depot(network, daemons)
        delay_replacements(network)
        first_round, last_round = run_tasks(network)
        output = shlex.quote(str(output_directory))
        network.run_command(f"archive --output {output}/archive")
        network.run_command(
            f"archive --task second --follow --first-round {first_round} "
            f"--last-round {last_round} --output {output}/task-archive"
        )
        for task in ("default", "second"):
            network.commit_proposal(f"retention --task {task} --retain-blobs 6 --retain-models 6")
        for _ in range(2):
            network.wait_for_round(is_aggregated)
    copy_final_directories(network, output_directory / "final")


def main() -> None:
    (golden_directory,) = sys.argv[1:]
    with tempfile.TemporaryDirectory() as name:
        network = Network(Path(name, "fedledger"), Path(name, "devnet"))
        output_directory = Path(name, "golden")
        network.directory.mkdir()
        output_directory.mkdir()
        build_command = ["go", "build", "-o", str(network.binary), "./cmd/fedledger"]
        subprocess.run(build_command, cwd=REPOSITORY, check=True)
        record_network(network, output_directory)
        shutil.copytree(output_directory, golden_directory)


if __name__ == "__main__":
    main()
