package io.causalkv.cli;

import picocli.CommandLine.Command;

@Command(
        name = "backup",
        description = "Back up a running cluster at one causally consistent cut, manage backups, or restore one.",
        subcommands = {
            BackupCreateCommand.class,
            BackupScheduleCommand.class,
            BackupListCommand.class,
            BackupVerifyCommand.class,
            BackupPruneCommand.class,
            BackupRestoreCommand.class
        })
final class BackupCommand {}
