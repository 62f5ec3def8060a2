package io.causalkv.client.engine;

/** Work that consists of several operations with waits between them. The engine advances it at every tick. */
interface PolledTask {
    /** Starts what is possible now, or finishes. It must finish once the engine has stopped. */
    void advanceTask();

    boolean isFinished();
}
