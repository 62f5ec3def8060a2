package io.causalkv.resp;

import io.causalkv.client.model.ReadResult;
import java.util.ArrayList;
import java.util.List;

/** The commands that read a whole hash, and what each returns of a field. */
enum HashView {
    HGETALL(true, true),
    HKEYS(true, false),
    HVALS(false, true),
    HLEN(false, false);

    private final boolean includesNames;
    private final boolean includesValues;

    HashView(boolean includesNames, boolean includesValues) {
        this.includesNames = includesNames;
        this.includesValues = includesValues;
    }

    boolean includesValues() {
        return includesValues;
    }

    int countElementsPerField() {
        return (includesNames ? 1 : 0) + (includesValues ? 1 : 0);
    }

    List<RespValue> listElements(List<ReadResult> fields) {
        var elements = new ArrayList<RespValue>();
        for (ReadResult field : fields) {
            if (includesNames) {
                elements.add(new RespValue.Bulk(field.key().getSortKey()));
            }
            if (includesValues) {
                elements.add(new RespValue.Bulk(field.value()));
            }
        }
        return elements;
    }

    RespValue createReply(long fieldCount, List<RespValue> elements) {
        return switch (this) {
            case HGETALL -> RespValue.ofMap(elements);
            case HKEYS, HVALS -> RespValue.ofArray(elements);
            case HLEN -> new RespValue.Numeric(fieldCount);
        };
    }
}
