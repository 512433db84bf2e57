# A read-only key folder lost the second halt record

**How it showed.** A model-labelled review set `keys.pin` for a read-only key folder. The second halt record still went beside the key, so a restart forgot a halt that the data directory had refused.

**Cause.** The two files chose their folders apart, and nothing checked the halt's.

**Fix.** The record goes beside the pin. A follower keeps no pin, but may set `keys.pin` for its folder. A start and `config check` name a folder that cannot take the record.
They do not refuse it, since followers of earlier releases run with read-only key folders.

**Tests.** `test_the_second_place_is_beside_a_pin_that_is_set` and `test_a_folder_that_cannot_take_a_halt_is_named`.
