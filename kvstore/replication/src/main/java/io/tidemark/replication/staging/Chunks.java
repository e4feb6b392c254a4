package io.tidemark.replication.staging;

import com.google.common.io.ByteStreams;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.Drainable;
import io.grpc.KnownLength;
import io.grpc.MethodDescriptor;
import io.grpc.protobuf.ProtoUtils;
import io.grpc.stub.ClientCalls;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.proto.FileTransferGrpc;
import io.tidemark.api.proto.ReadChunkRequest;
import io.tidemark.runtime.rpc.RpcErrors;
import java.io.ByteArrayInputStream;
import java.io.FileInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;

/**
 * The method ReadChunk. Its response goes from the file to the transport's buffers, and from those
 * to the reader's buffer. A protobuf message would allocate and copy every chunk three more times.
 */
final class Chunks {
  /** Enough for a chunk at 140 kbit/s. */
  private static final Duration CHUNK_TIMEOUT = Duration.ofMinutes(1);

  /** For the server, which parses no response. */
  static final MethodDescriptor<ReadChunkRequest, InputStream> METHOD = createMethod(new byte[0]);

  private Chunks() {}

  /** Reads the response to {@code request} into {@code buffer}, and returns its length. */
  static int readChunk(Channel channel, ReadChunkRequest request, byte[] buffer) {
    CallOptions options = CallOptions.DEFAULT.withDeadlineAfter(CHUNK_TIMEOUT);
    InputStream chunk =
        RpcErrors.call(
            () -> ClientCalls.blockingUnaryCall(channel, createMethod(buffer), options, request));
    int length = ((ByteArrayInputStream) chunk).available();
    if (length == 0) {
      throw new UnavailableException(
          "file %s on node %s ends at offset %d"
              .formatted(
                  request.getSource().getFile().getName(),
                  request.getSource().getNode(),
                  request.getOffset()));
    }
    return length;
  }

  /** Returns the response with the chunk of {@code file} at {@code offset}. */
  static InputStream openChunk(Path file, long offset) throws IOException {
    var input = new FileInputStream(file.toFile());
    try {
      long remainingBytes = input.getChannel().position(offset).size() - offset;
      return new FileChunk(
          input, Math.clamp(remainingBytes, 0, StagingArea.ChunkReader.MAX_CHUNK_BYTES));
    } catch (IOException | RuntimeException e) {
      input.close();
      throw e;
    }
  }

  private static MethodDescriptor<ReadChunkRequest, InputStream> createMethod(byte[] buffer) {
    var marshaller =
        new MethodDescriptor.Marshaller<InputStream>() {
          @Override
          public InputStream stream(InputStream chunk) {
            return chunk;
          }

          @Override
          public InputStream parse(InputStream stream) {
            try {
              return new ByteArrayInputStream(
                  buffer, 0, stream.readNBytes(buffer, 0, buffer.length));
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
          }
        };
    return MethodDescriptor.newBuilder(
            ProtoUtils.marshaller(ReadChunkRequest.getDefaultInstance()), marshaller)
        .setType(MethodDescriptor.MethodType.UNARY)
        .setFullMethodName(
            MethodDescriptor.generateFullMethodName(FileTransferGrpc.SERVICE_NAME, "ReadChunk"))
        .build();
  }

  /** With these interfaces, gRPC allocates one buffer of the right size for the chunk. */
  private static final class FileChunk extends FilterInputStream implements KnownLength, Drainable {
    private int remainingBytes;

    FileChunk(InputStream input, int length) {
      super(ByteStreams.limit(input, length));
      remainingBytes = length;
    }

    @Override
    public int available() {
      return remainingBytes;
    }

    @Override
    public int drainTo(OutputStream output) throws IOException {
      int length = remainingBytes;
      byte[] buffer = new byte[StagingArea.BUFFER_BYTES];
      for (int count = read(buffer); count > 0; count = read(buffer)) {
        output.write(buffer, 0, count);
        remainingBytes -= count;
      }
      return length - remainingBytes;
    }
  }
}
