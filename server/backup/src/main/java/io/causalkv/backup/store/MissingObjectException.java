package io.causalkv.backup.store;

/** An object does not exist. */
public final class MissingObjectException extends StoreRefusedException {
    private static final long serialVersionUID = 1;

    public MissingObjectException(String url) {
        super(url + " is missing");
    }
}
