"""Adapts a frozen bfloat16 transformer of 25 million parameters to the stops, with LoRA.

The network trains only the adapters and the output layer, which have requires_grad.
The transformer has random weights here. Load a pretrained one before --initial-model; units get
its weights from the network. With --width 128 --depth 4, it has 800,000 parameters.
"""

import argparse

import torch
from torch import nn

from crowding_mlp import FEATURE_COUNT, LAG_HOURS, evaluate_model, predict_counts, read_examples
from fedledger_trainer import Request, run_trainer
from fedledger_trainer.arguments import StoreOnce

PATCH_HOURS = 12
HEAD_WIDTH = 32
RANK = 8
BATCH_SIZE = 32
SAVE_SECONDS = 1.0
"""The time that training leaves for writing the adapters."""


class FrozenLinear(nn.Module):
    """A layer that stores its weight in bfloat16, and computes in float32 as any processor can."""

    def __init__(self, input_count: int, output_count: int) -> None:
        super().__init__()
        weight = torch.empty(output_count, input_count, dtype=torch.bfloat16)
        bound = input_count**-0.5
        self.weight = nn.Parameter(weight.uniform_(-bound, bound), requires_grad=False)

    def forward(self, inputs: torch.Tensor) -> torch.Tensor:
        """Return the product of inputs and the weight."""
        return nn.functional.linear(inputs, self.weight.float())


class AdaptedLinear(FrozenLinear):
    """A frozen layer plus a trainable product of low rank, which starts at zero."""

    def __init__(self, input_count: int, output_count: int) -> None:
        super().__init__(input_count, output_count)
        self.lora_a = nn.Linear(input_count, RANK, bias=False)
        self.lora_b = nn.Linear(RANK, output_count, bias=False)
        nn.init.zeros_(self.lora_b.weight)

    def forward(self, inputs: torch.Tensor) -> torch.Tensor:
        """Return the sum of both products."""
        outputs: torch.Tensor = super().forward(inputs) + self.lora_b(self.lora_a(inputs))
        return outputs


class Block(nn.Module):
    """Self-attention, with adapters on the queries and values, and a feed-forward network."""

    def __init__(self, width: int) -> None:
        super().__init__()
        self.query, self.value = AdaptedLinear(width, width), AdaptedLinear(width, width)
        self.key, self.output = FrozenLinear(width, width), FrozenLinear(width, width)
        self.up, self.down = FrozenLinear(width, 4 * width), FrozenLinear(4 * width, width)
        self.normalize = nn.LayerNorm(width, elementwise_affine=False)

    def forward(self, tokens: torch.Tensor) -> torch.Tensor:
        """Return the next tokens, which have the shape [example, token, width]."""
        query, key, value = (
            layer(self.normalize(tokens)).unflatten(2, (-1, HEAD_WIDTH)).transpose(1, 2)
            for layer in (self.query, self.key, self.value)
        )
        attended = nn.functional.scaled_dot_product_attention(query, key, value)
        tokens = tokens + self.output(attended.transpose(1, 2).flatten(2))
        outputs: torch.Tensor = tokens + self.down(self.up(self.normalize(tokens)).relu())
        return outputs


class Forecaster(nn.Module):
    """A transformer over patches of the lags, which predicts from the newest patch."""

    def __init__(self, width: int = 512, depth: int = 8) -> None:
        super().__init__()
        self.patch = FrozenLinear(PATCH_HOURS + FEATURE_COUNT - LAG_HOURS, width)
        positions = torch.randn(LAG_HOURS // PATCH_HOURS, width, dtype=torch.bfloat16) / 4
        self.positions = nn.Parameter(positions, requires_grad=False)
        self.blocks = nn.Sequential(*(Block(width) for _ in range(depth)))
        self.head = nn.Linear(width, 1)
        nn.init.zeros_(self.head.weight)

    def forward(self, features: torch.Tensor) -> torch.Tensor:
        """Return one prediction for each row of features, whose lags start with the newest."""
        patches = features[:, :LAG_HOURS].unflatten(1, (-1, PATCH_HOURS))
        calendar = features[:, None, LAG_HOURS:].expand(-1, patches.shape[1], -1)
        tokens = self.blocks(self.patch(torch.cat([patches, calendar], 2)) + self.positions)
        prediction: torch.Tensor = self.head(tokens[:, 0])
        return prediction


def train_model(model: nn.Module, request: Request) -> float | None:
    """Train the adapters, and return the loss that the first batch had before."""
    features, targets = read_examples(request.log_counts_path, held_out=False)
    if len(targets) < BATCH_SIZE:
        return None
    options, losses = request.parse_config(), []
    trained = [parameter for parameter in model.parameters() if parameter.requires_grad]
    optimizer = torch.optim.Adam(trained, lr=options.get("learning_rate", 2e-4))
    for _ in range(options.get("step_count", 4)):
        batch = torch.randint(len(targets), (BATCH_SIZE,))
        optimizer.zero_grad()
        losses.append(nn.functional.mse_loss(model(features[batch]), targets[batch]))
        losses[-1].backward()
        optimizer.step()
        if request.get_seconds_left() < SAVE_SECONDS:
            break
    return losses[0].item()


if __name__ == "__main__":
    torch.set_num_threads(1)
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.register("action", None, StoreOnce)
    parser.add_argument("--width", type=int, default=512, help=f"a multiple of {HEAD_WIDTH}")
    parser.add_argument("--depth", type=int, default=8, help="number of blocks")
    options, other_arguments = parser.parse_known_args()
    run_trainer(
        Forecaster(options.width, options.depth),
        train_model,
        other_arguments,
        evaluate_model=evaluate_model,
        predict_counts=predict_counts,
    )
