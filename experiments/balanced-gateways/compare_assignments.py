#!/usr/bin/env python3
"""Compares deterministic assignments of orbital nodes to gateways. See journal/gateway-assignment.md."""

import collections
import functools
import math
import statistics
from collections.abc import Callable

GATEWAY_COUNT = 8
FLEET_COUNT = 50  # They differ in their gateways' ids.

Assignment = dict[int, int]
Policy = Callable[[range, list[int]], Assignment]


def compute_split_mix(seed: int, index: int) -> int:
    value = (seed + (index + 1) * 0x9E3779B97F4A7C15) % 2**64
    value = (value ^ value >> 30) * 0xBF58476D1CE4E5B9 % 2**64
    value = (value ^ value >> 27) * 0x94D049BB133111EB % 2**64
    return value ^ value >> 31


@functools.cache
def compute_weight(node: int, gateway: int) -> int:
    return compute_split_mix(compute_split_mix(0, node), gateway)


def assign_by_hash(load_factor: float, nodes: range, gateways: list[int]) -> Assignment:
    """Rendezvous hashing among the gateways that have fewer than load_factor times the mean node count."""
    capacity = math.ceil(load_factor * len(nodes) / len(gateways))
    loads: collections.Counter[int] = collections.Counter()
    assignment = {}
    for node in nodes:
        candidates = [gateway for gateway in gateways if loads[gateway] < capacity]
        assignment[node] = max(candidates, key=functools.partial(compute_weight, node))
        loads[assignment[node]] += 1
    return assignment


def assign_incrementally(nodes: range, gateways: list[int]) -> Assignment:
    """In order of id, each configured gateway takes its share from the most loaded earlier ones."""
    shares = {gateways[0]: list(nodes)}
    for gateway in gateways[1:]:
        shares[gateway] = []
        for _ in range(len(nodes) // len(shares)):
            source = max(shares.values(), key=len)
            _, node = max((compute_weight(node, gateway), node) for node in source)
            source.remove(node)
            shares[gateway].append(node)
    return {node: gateway for gateway, share in shares.items() for node in share}


def compute_imbalance(assignment: Assignment, busy_node_rate: int) -> float:
    """The highest load over the mean, if every eighth node has busy_node_rate times the others' traffic."""
    loads: collections.Counter[int] = collections.Counter()
    for node, gateway in assignment.items():
        loads[gateway] += busy_node_rate if node % 8 == 1 else 1
    return max(loads.values()) * GATEWAY_COUNT / loads.total()


def measure_policy(policy: Policy, nodes: range, gateways: list[int]) -> dict[str, float]:
    assignment = policy(nodes, gateways)
    released = assign_by_hash(GATEWAY_COUNT, nodes, gateways)
    added_gateway = gateways[-1] + 1
    after_addition = policy(nodes, [*gateways, added_gateway])
    after_loss = policy(nodes, gateways[1:])
    if policy is assign_incrementally:  # Only a node whose own gateway is unreachable uses the hash.
        fallback = assign_by_hash(GATEWAY_COUNT, nodes, gateways[1:])
        after_loss = fallback | {node: owner for node, owner in assignment.items() if owner != gateways[0]}
    return {
        "imbalance": compute_imbalance(assignment, 1),
        "skewed_imbalance": compute_imbalance(assignment, 4),
        "extra_moves_on_loss": sum(assignment[node] not in (gateways[0], after_loss[node]) for node in nodes),
        "extra_moves_on_addition": sum(
            after_addition[node] not in (added_gateway, assignment[node]) for node in nodes
        ),
        "disagreements": sum(assignment[node] != released[node] for node in nodes),
    }


def main() -> None:
    policies: dict[str, Policy] = {
        "rendezvous": functools.partial(assign_by_hash, GATEWAY_COUNT),
        "bounded 1.25": functools.partial(assign_by_hash, 1.25),
        "bounded 1": functools.partial(assign_by_hash, 1),
        "incremental": assign_incrementally,
    }
    for node_count in (48, 1024):
        first_ids = [node_count + 1 + index * GATEWAY_COUNT for index in range(FLEET_COUNT)]
        fleets = [list(range(first_id, first_id + GATEWAY_COUNT)) for first_id in first_ids]
        for name, policy in policies.items():
            rows = [measure_policy(policy, range(1, node_count + 1), gateways) for gateways in fleets]
            print(
                node_count,
                name,
                *(f"{key}={statistics.mean(row[key] for row in rows):.2f}" for key in rows[0]),
            )


if __name__ == "__main__":
    main()
