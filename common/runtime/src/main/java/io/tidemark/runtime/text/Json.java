package io.tidemark.runtime.text;

import java.nio.file.Path;
import java.time.Duration;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.EnumNamingStrategies;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.cfg.MapperBuilder;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.ser.std.ToStringSerializer;

/**
 * The mapping between records and JSON or TOML: property and enum names in snake_case, durations as
 * in {@link Durations}, paths as plain strings.
 */
public final class Json {
  public static final JsonMapper MAPPER = applyConventions(JsonMapper.builder()).build();

  private Json() {}

  /** Configures {@code builder} with the conventions of this class and returns it. */
  public static <B extends MapperBuilder<?, B>> B applyConventions(B builder) {
    return builder
        .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
        .enumNamingStrategy(EnumNamingStrategies.SNAKE_CASE)
        .addModule(
            new SimpleModule()
                .addSerializer(Path.class, ToStringSerializer.instance)
                .addSerializer(Duration.class, new DurationSerializer())
                .addDeserializer(Duration.class, new DurationDeserializer()));
  }

  private static final class DurationSerializer extends ValueSerializer<Duration> {
    @Override
    public void serialize(Duration value, JsonGenerator generator, SerializationContext context) {
      generator.writeString(Durations.formatDuration(value));
    }
  }

  private static final class DurationDeserializer extends ValueDeserializer<Duration> {
    @Override
    public Duration deserialize(JsonParser parser, DeserializationContext context) {
      return Durations.parseDuration(parser.getString());
    }
  }
}
