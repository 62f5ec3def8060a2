package io.causalkv.simulator.oracle;

import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.wire.Request;
import io.causalkv.simulator.host.ClusterObserver;
import java.util.HashMap;
import java.util.Map;

/** Checks that no two writes or batches get the same version from a client. {@link WriteLedger} checks the writes of one key. */
public final class VersionChecker implements ClusterObserver {
    private final Map<Version, Key> keysByVersion = new HashMap<>();
    private final WriteLedger ledger;

    public VersionChecker(WriteLedger ledger) {
        this.ledger = ledger;
    }

    @Override
    public void handleWriteSent(Request.Write request) {
        Key previousKey = keysByVersion.putIfAbsent(request.version(), request.key());
        if (previousKey != null
                && ledger.getWrite(request.key(), request.version(), request.value()).batch.stream()
                        .noneMatch(item -> item.getKey().equals(previousKey))) {
            throw new Violation(
                    Violation.Kind.VERSION_ORDER,
                    "key=%s and key=%s were both written with %s"
                            .formatted(previousKey, request.key(), request.version()));
        }
    }
}
