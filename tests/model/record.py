"""An episode's record: one JSON line for everything that was sent, and for what came back."""

import json
import threading
import time
from pathlib import Path


class Record:
    """Any thread may call it."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._lock = threading.Lock()

    def note(self, event: str, **facts: object) -> None:
        thread = threading.current_thread().name
        line = {"time": round(time.time(), 3), "thread": thread, "event": event, **facts}
        with self._lock, self._path.open("a") as file:
            print(json.dumps(line, default=str), file=file)
