package io.tidemark.client;

import com.google.protobuf.ByteString;
import io.tidemark.api.Key;

/** A live key and its value. */
public record KeyValue(Key key, ByteString value) {}
