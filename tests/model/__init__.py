"""Checks what the shipped commands and the Python client claim, against a model of the ledger."""
