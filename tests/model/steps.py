"""Every kind of step, and what may go on beside it."""

import enum
from collections.abc import Callable
from dataclasses import dataclass
from random import Random

from . import (
    backup_steps,
    client_steps,
    file_steps,
    history_steps,
    lied_to_payer_steps,
    lied_to_reader_steps,
    member_steps,
    network_steps,
    node_steps,
    read_steps,
    restore_steps,
    stream_steps,
    submit_steps,
)
from .world import World


class Beside(enum.Enum):
    NOTHING = enum.auto()
    LOAD = enum.auto()
    LOAD_AND_OUTAGE = enum.auto()


@dataclass(frozen=True)
class Step:
    take: Callable[[World, Random], None]
    beside: Beside


_TAKEN = {
    Beside.LOAD_AND_OUTAGE: [
        submit_steps.submit_file,
        submit_steps.submit_again,
        submit_steps.submit_killed,
        submit_steps.submit_together,
        submit_steps.submit_blocks_together,
        submit_steps.reuse_name,
        submit_steps.reuse_number,
        client_steps.client_restarts,
        client_steps.clients_share_name,
        client_steps.clients_race,
        read_steps.read_key,
        read_steps.read_transaction,
        read_steps.read_statement,
        read_steps.client_reads,
        stream_steps.stream_and_resume,
        backup_steps.back_up,
    ],
    Beside.LOAD: [
        submit_steps.submit_slow_pipe,
        submit_steps.submit_malformed,
        client_steps.client_forks,
        read_steps.read_oldest,
        read_steps.export_state,
        read_steps.large_balances,
        stream_steps.stream_from_cut_off_node,
        lied_to_reader_steps.tell_the_truth,
        lied_to_payer_steps.lie_about_outcomes,
        lied_to_payer_steps.repeat_old_receipt,
        lied_to_payer_steps.lose_replies,
        lied_to_payer_steps.refuse_after_doubt,
        lied_to_payer_steps.finish_after_pruning,
        lied_to_reader_steps.lie_about_state,
        lied_to_reader_steps.lie_about_dates,
        lied_to_reader_steps.lie_in_stream,
        backup_steps.back_up_after_pruning,
        backup_steps.back_up_from_cut_off_node,
        backup_steps.back_up_killed,
        backup_steps.damage_backup,
        backup_steps.verify_strangers,
        restore_steps.restore_killed,
        restore_steps.restore_beside_own_files,
        restore_steps.restore_member,
        node_steps.prune,
        node_steps.fall_behind,
        node_steps.resync_in_turn,
        node_steps.resync_together,
        node_steps.empty_disk,
        node_steps.bring_back_old_image,
        node_steps.delete_vote_log,
        node_steps.flip_bit,
        network_steps.lose_power_everywhere,
        history_steps.lift_window,
        history_steps.restore_over_history,
        history_steps.resync_last_copy,
        history_steps.restore_past_windows,
        history_steps.drop_history,
        history_steps.back_up_every_span,
        file_steps.go_cold,
        file_steps.lose_cold_volume,
        file_steps.lose_sealed_file,
        file_steps.lose_catalog,
        file_steps.lose_markers_before_sealing,
        file_steps.run_clone,
        file_steps.seed_from_copy,
        member_steps.replace_keys,
        member_steps.replace_validator,
    ],
    Beside.NOTHING: [
        backup_steps.back_up_in_full,
        restore_steps.restore_network,
        restore_steps.go_back_on_purpose,
        network_steps.forget_in_turn,
        history_steps.outgrow_size,
        history_steps.discard_within_size,
        history_steps.leave_gap,
        history_steps.sleep_past_windows,
        node_steps.resync_beside_fill,
        file_steps.lose_markers,
    ],
}

STEPS = {take.__name__: Step(take, beside) for beside, all in _TAKEN.items() for take in all}

_ON_HISTORY = {each.__name__ for each in (file_steps, history_steps, member_steps, node_steps)}
HISTORY_KINDS = [kind for kind, step in STEPS.items() if step.take.__module__ in _ON_HISTORY]

# The kinds that meet one of the manual's known issues, with its title. Only `--kinds` draws them.
LEFT_OUT: dict[str, str] = {}
