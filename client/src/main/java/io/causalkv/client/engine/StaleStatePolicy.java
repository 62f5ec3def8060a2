package io.causalkv.client.engine;

import io.causalkv.client.model.Failure;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.FeatureLevels;

/** Keeps an operation from failing permanently because the map or the time of the engine, or of one node, is old. */
final class StaleStatePolicy {
    private StaleStatePolicy() {}

    /** Returns the code with which to handle a node's refusal. The ping after a refusal updates the engine's state. */
    static ErrorCode interpretRefusal(Operation operation, ErrorCode code, long nowMicros) {
        Dispatcher dispatcher = operation.dispatcher;
        ClusterMap map = dispatcher.getMap();
        return switch (code) {
            case UNKNOWN_HOME, UNKNOWN_KEYSPACE ->
                contradictsRefusal(map, operation.key, code) || operation.getSessionEpoch() > map.getEpoch()
                        ? ErrorCode.NOT_REPLICA
                        : code;
            case FEATURE_NOT_ENABLED -> FeatureLevels.hasLevel5(map) ? ErrorCode.NOT_REPLICA : code;
            case TOKEN_FROM_FUTURE ->
                dispatcher.confirmState(getStartMicros(operation, nowMicros), nowMicros) && isTimeUnique(dispatcher)
                        ? code
                        : ErrorCode.VERSION_AHEAD;
            default -> code;
        };
    }

    /** Fails the operation once the engine's map is known to be current. Until then, the home may be a new site. */
    static void handleUnknownHome(Operation operation, long nowMicros) {
        Dispatcher dispatcher = operation.dispatcher;
        String home = operation.key.getHome();
        int epoch = dispatcher.getMap().getEpoch();
        if (operation.getSessionEpoch() > epoch) {
            dispatcher.pings.requestPing();
        } else if (dispatcher.confirmState(getStartMicros(operation, nowMicros), nowMicros)) {
            operation.failOperation(ErrorCode.UNKNOWN_HOME, "home '%s' is not a site of the cluster".formatted(home));
            return;
        }
        operation.lastFailure = new Failure(
                ErrorCode.NOT_REPLICA,
                "home '" + home + "' is not a site in the map of epoch " + epoch
                        + ", and the client could not get the current map");
        operation.setTimer(nowMicros + 1);
    }

    /** Fails the operation once the engine's map is known to be current. A node of an earlier release cannot decode it. */
    static void handleMissingFeature(Operation operation, String feature, long nowMicros) {
        Dispatcher dispatcher = operation.dispatcher;
        String message = FeatureLevels.describeMissingLevel5(feature, dispatcher.getMap());
        if (dispatcher.confirmState(getStartMicros(operation, nowMicros), nowMicros)) {
            operation.failOperation(ErrorCode.FEATURE_NOT_ENABLED, message);
        } else {
            operation.lastFailure = new Failure(
                    ErrorCode.NOT_REPLICA,
                    "the client could not get the current map. By the map that it has, " + message);
            operation.setTimer(nowMicros + 1);
        }
    }

    /** Returns whether all nodes are live. Those that have restarted behind a partition may have a later cluster time. */
    static boolean isTimeUnique(Dispatcher dispatcher) {
        return dispatcher.getMap().getNodes().stream().allMatch(node -> dispatcher.view.isLive(node.id()));
    }

    private static boolean contradictsRefusal(ClusterMap map, Key key, ErrorCode code) {
        String home = key.getHome();
        return code == ErrorCode.UNKNOWN_KEYSPACE
                ? map.hasWritableKeyspace(key)
                : home == null || map.findSite(home) != null;
    }

    private static long getStartMicros(Operation operation, long nowMicros) {
        return nowMicros - operation.getAgeMicros(nowMicros);
    }
}
