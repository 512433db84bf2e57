"""The parts of bench/compare, bench/goals and bench/long_run.py."""
