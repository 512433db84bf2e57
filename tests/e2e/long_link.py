"""Two sites, each a network namespace, joined by a long link that loses packets. It needs root."""

import heapq
import math
import os
import random
import selectors
import threading
import time

from namespace import Site


class LongLink:
    """Set `loss` to the fraction of packets to drop each way. At 1 the sites are cut apart.
    Set `bytes_per_second` to make it thin, with a queue of a third of a second."""

    def __init__(self, round_trip_seconds, congestion_control):
        self.loss = 0
        self.bytes_per_second = math.inf
        self.sites = [Site(f"192.0.2.{n}", congestion_control) for n in (1, 2)]
        self._closed = False
        self._thread = threading.Thread(target=self._carry, args=(round_trip_seconds / 2,))
        self._thread.start()

    def _carry(self, delay):
        near, far = (site.device for site in self.sites)
        ready = selectors.PollSelector()
        for device in (near, far):
            ready.register(device, selectors.EVENT_READ)
        under_way, luck = [], random.Random(1)
        free_at = dict.fromkeys((near, far), 0)
        while not self._closed:
            wait = max(under_way[0][0] - time.monotonic(), 0) if under_way else delay
            for device in (key.fd for key, _ in ready.select(wait)):
                packet = os.read(device, 2048)
                now = time.monotonic()
                sent_at = max(now, free_at[device]) + len(packet) / self.bytes_per_second
                if luck.random() >= self.loss and sent_at < now + 1 / 3:
                    free_at[device] = sent_at
                    heapq.heappush(under_way, (sent_at + delay, near + far - device, packet))
            while under_way and under_way[0][0] <= time.monotonic():
                os.write(*heapq.heappop(under_way)[1:])

    def close(self):
        self._closed = True
        self._thread.join()
        for site in self.sites:
            site.close()
