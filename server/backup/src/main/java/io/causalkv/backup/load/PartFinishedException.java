package io.causalkv.backup.load;

import java.io.IOException;

/** Another process has finished a part of an import, with the same input and versions as this one. */
public final class PartFinishedException extends IOException {
    private static final long serialVersionUID = 1;

    PartFinishedException(String importName) {
        super("import " + importName + " was finished by another process");
    }
}
