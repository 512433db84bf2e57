"""The settlement rules against a model of their own. tests/model/README.md describes it."""
