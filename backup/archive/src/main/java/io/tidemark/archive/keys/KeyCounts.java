package io.tidemark.archive.keys;

import io.tidemark.archive.encryption.KeyId;
import java.util.SortedMap;

/**
 * How many stored objects may need each key.
 *
 * @param objectCounts includes the unattributed objects for each recorded key of Tink's type RAW
 * @param unattributedCount the encrypted objects that name no key, which only a RAW key produces
 */
public record KeyCounts(SortedMap<KeyId, Long> objectCounts, long unattributedCount) {}
