"""Settlement rules 1 against a model of their own. tests/model/README.md describes it."""
