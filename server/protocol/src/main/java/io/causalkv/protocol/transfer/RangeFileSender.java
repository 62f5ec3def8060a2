package io.causalkv.protocol.transfer;

import io.causalkv.protocol.host.RangeFileStore;
import io.causalkv.protocol.message.RangeData;
import java.util.List;
import java.util.function.Consumer;

/** Reads a range file. The first payload has no bytes, so that the offer does not wait for the file. Nor has the last. */
final class RangeFileSender implements ChunkReader {
    private final RangeFileStore.OutgoingFile file;
    private final Runnable onFailure;
    private boolean started;

    /** {@code onFailure} runs before the last payload if the file is incomplete. */
    RangeFileSender(RangeFileStore.OutgoingFile file, Runnable onFailure) {
        this.file = file;
        this.onFailure = onFailure;
    }

    @Override
    public void readPayload(int maxBytes, Consumer<Payload> callback) {
        if (!started) {
            started = true;
            callback.accept(Payload.createEmpty(false));
            return;
        }
        file.readBytes(maxBytes, bytes -> {
            if (bytes == null) {
                onFailure.run();
            }
            callback.accept(
                    bytes == null || bytes.length == 0
                            ? Payload.createEmpty(true)
                            : new Payload(List.of(), new RangeData(List.of(), List.of(), bytes), false));
        });
    }

    @Override
    public int getExcessBytes() {
        return 0;
    }

    @Override
    public void close() {
        file.close();
    }
}
