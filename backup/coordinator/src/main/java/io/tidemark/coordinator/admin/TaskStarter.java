package io.tidemark.coordinator.admin;

import io.tidemark.api.IncarnationId;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.ProtocolVersion;
import io.tidemark.api.TaskName;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.Timestamps;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.proto.AddDestinationRequest;
import io.tidemark.api.proto.StartTaskRequest;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.checkpoint.CheckpointState;
import io.tidemark.archive.checkpoint.CheckpointStore;
import io.tidemark.archive.checkpoint.Lifecycle;
import io.tidemark.archive.checkpoint.Owner;
import io.tidemark.archive.checkpoint.TaskDescriptor;
import io.tidemark.archive.checkpoint.Transition;
import io.tidemark.archive.encryption.Keyset;
import io.tidemark.archive.keys.KeyRecordStore;
import io.tidemark.archive.keys.PlaintextGuard;
import io.tidemark.coordinator.context.CoordinatorContext;
import io.tidemark.coordinator.context.TaskStorage;
import io.tidemark.coordinator.heap.HeapMonitor;
import io.tidemark.coordinator.status.TaskLookup;
import io.tidemark.registry.task.GapRecords;
import io.tidemark.registry.task.RegistryState;
import io.tidemark.registry.task.TaskDestinations;
import io.tidemark.registry.task.TaskRecord;
import io.tidemark.registry.task.TaskSpec;
import io.tidemark.storage.ConditionalWriteProbe;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.Stream;

/** Validates a new task, creates its checkpoint object, and only then registers it. */
record TaskStarter(CoordinatorContext context, HeapMonitor heapMonitor) {
  /** Below every real epoch, so that this claim cannot depose an owner. */
  private static final long UNELECTED_EPOCH = 0;

  /**
   * Starts the task, and returns its destinations. Repeating a request returns the registration
   * that it made.
   */
  List<TaskRecord> startTask(StartTaskRequest request, Consumer<String> warningListener) {
    RegistryState registry = context.getRegistry().readState();
    Optional<TaskRecord> registered =
        registry.findTask(new IncarnationId(request.getIncarnation()));
    if (registered.isPresent()) {
      return new TaskDestinations(registry).listRegistered(registered.get().spec());
    }
    return registerDestinations(
        registry,
        chooseStartTs(request),
        startTs -> createSpecs(request, startTs),
        request.hasObservedRegistryVersion()
            ? request.getObservedRegistryVersion()
            : registry.version(),
        warningListener);
  }

  /** As {@link #startTask}, for one more destination of a task. It returns only that one. */
  List<TaskRecord> addDestination(AddDestinationRequest request, Consumer<String> warningListener) {
    RegistryState registry = context.getRegistry().readState();
    var incarnation = new IncarnationId(request.getDestination().getIncarnation());
    Optional<TaskRecord> registered = registry.findTask(incarnation);
    if (registered.isPresent()) {
      return List.of(registered.get());
    }
    TaskSpec template =
        TaskLookup.listTargets(request.getTask()).stream()
            .flatMap(target -> registry.findTask(target.incarnation()).stream())
            .findFirst()
            .map(member -> new TaskDestinations(registry).getTemplate(member.spec()).spec())
            .orElseThrow(
                () ->
                    new InvalidInputException(
                        "task '%s' has been removed".formatted(request.getTask().getName())));
    var gaps = new GapRecords(context.metadata());
    if (gaps.hasRestartsEnabled(template)) {
      gaps.enableRestarts(
          template.createDestination(
              incarnation, request.getDestination().getStorageUrl(), template.startTs()));
    }
    return registerDestinations(
        registry,
        context.sourceStore().chooseStartTimestamp(),
        startTs ->
            List.of(
                template.createDestination(
                    incarnation, request.getDestination().getStorageUrl(), startTs)),
        request.getObservedRegistryVersion(),
        warningListener);
  }

  private List<TaskRecord> registerDestinations(
      RegistryState registry,
      long startTs,
      LongFunction<List<TaskSpec>> specFactory,
      long observedVersion,
      Consumer<String> warningListener) {
    List<TaskSpec> specs = specFactory.apply(startTs);
    TaskSpec first = specs.getFirst();
    if (specs.getLast().joinedTaskId() != null) {
      context
          .metadata()
          .getClusterVersion()
          .requireVersion(ProtocolVersion.V4, "a task with several destinations");
    }
    heapMonitor.sampleRegions();
    // A dry run, so that a refused request leaves nothing in storage.
    RegistryState planned = registry.registerTasks(specs);
    heapMonitor.checkTasks(planned);
    context.getRegistry().checkNoLaterRemoval(registry, first, observedVersion);
    Optional<Keyset> keyset = context.storages().getStorage(first).loadEncryption().findKeyset();
    keyset.ifPresent(found -> new KeysetCheck(context).checkPrimaryKey(found, first.incarnation()));
    for (TaskSpec spec : specs) {
      TaskStorage storage = context.storages().getStorage(spec);
      probeStorage(storage).ifPresent(warningListener);
      if (keyset.isEmpty()) {
        new PlaintextGuard(storage.store())
            .checkNoEncryptedIncarnation(
                spec.name(), "pass --encryption-keyset, or choose another task name or --storage");
      }
    }
    Map<TaskStorage, TaskDescriptor> created = new LinkedHashMap<>();
    try {
      long storedStartTs = startTs;
      for (int index = 0; index < specs.size(); index++) {
        TaskStorage storage =
            context.storages().getStorage(specFactory.apply(storedStartTs).get(index));
        checkOwnLocation(storage, planned);
        Checkpoint checkpoint = createObjects(storage, keyset, planned);
        if (checkpoint.getState() == CheckpointState.REMOVED) {
          throw new InvalidInputException(
              "incarnation %s has been removed".formatted(checkpoint.getIncarnation()));
        }
        created.put(storage, checkpoint.task());
        // An earlier attempt may have created the object, with an earlier default start time.
        storedStartTs = checkpoint.task().startTs();
      }
      RegistryState next =
          context
              .getRegistry()
              .registerTask(
                  specFactory.apply(storedStartTs), observedVersion, heapMonitor::checkTasks);
      return specs.stream().map(spec -> next.findTask(spec.incarnation()).orElseThrow()).toList();
    } catch (InvalidInputException e) {
      created.forEach((storage, task) -> abandonCheckpoint(storage.openCheckpointStore(), task));
      throw e;
    }
  }

  /**
   * Refuses a second URL for the location of an earlier destination, which would protect nothing.
   */
  private static void checkOwnLocation(TaskStorage storage, RegistryState planned) {
    TaskSpec spec = storage.spec();
    new TaskDestinations(planned)
        .listCurrent(spec).stream()
            .map(TaskRecord::spec)
            .takeWhile(other -> !other.incarnation().equals(spec.incarnation()))
            .filter(
                other ->
                    storage
                        .store()
                        .containsObject(
                            new BackupLayout(other.name(), other.incarnation())
                                .getCheckpointName()))
            .findFirst()
            .ifPresent(
                other -> {
                  throw new InvalidInputException(
                      "%s holds the backup of destination %s, or a copy of it; give each destination its own storage"
                          .formatted(spec.storageUrl(), other.storageUrl()));
                });
  }

  /** Starts {@code spec} in the place of a failed incarnation, after {@code beforeRegistration}. */
  void replaceTask(IncarnationId failed, TaskSpec spec, Runnable beforeRegistration) {
    // A dry run, so that a refused attempt leaves nothing in storage.
    RegistryState planned = context.getRegistry().readState().replaceTask(failed, spec);
    TaskStorage storage = context.storages().getStorage(spec);
    Checkpoint checkpoint = createObjects(storage, storage.loadEncryption().findKeyset(), planned);
    try {
      beforeRegistration.run();
      context.getRegistry().replaceTask(failed, spec);
    } catch (InvalidInputException e) {
      abandonCheckpoint(storage.openCheckpointStore(), checkpoint.task());
      throw e;
    }
  }

  private Checkpoint createObjects(
      TaskStorage storage, Optional<Keyset> keyset, RegistryState planned) {
    TaskSpec spec = storage.spec();
    keyset.ifPresent(new KeyRecordStore(storage.store(), storage.getLayout())::createRecord);

    return storage
        .openCheckpointStore()
        .createCheckpoint(
            new TaskDescriptor(
                    spec.name(),
                    spec.incarnation(),
                    context.metadata().getClusterId(),
                    spec.startTs(),
                    Optional.ofNullable(spec.retention()),
                    keyset.isPresent())
                .withDestinations(storage.listDestinations(planned)));
  }

  /**
   * Throws {@link InvalidInputException} if the registry, the heap budget or the servers' keysets
   * would refuse the task.
   */
  void checkAdmission(StartTaskRequest request) {
    RegistryState registry = context.getRegistry().readState();
    heapMonitor.sampleRegions();
    TaskSpec spec = createSpec(request, chooseStartTs(request));
    // A standby holds the ranges of its child until it is promoted.
    heapMonitor.checkTasks(
        registry
            .findStandby()
            .map(standby -> registry.registerContinuation(standby.id(), spec))
            .orElseGet(() -> registry.registerTask(spec)));
    if (request.hasKeyCheckValue()) {
      new KeysetCheck(context).checkCallerKey(request);
    }
  }

  private long chooseStartTs(StartTaskRequest request) {
    if (!request.hasStartTs()) {
      return context.sourceStore().chooseStartTimestamp();
    }
    long nowTs = context.sourceStore().fetchTimestamp();
    if (request.getStartTs() > nowTs) {
      throw new InvalidInputException(
          "start_ts %s is in the future; the cluster's time is %s"
              .formatted(Timestamps.format(request.getStartTs()), Timestamps.format(nowTs)));
    }
    return request.getStartTs();
  }

  private List<TaskSpec> createSpecs(StartTaskRequest request, long startTs) {
    TaskSpec first = createSpec(request, startTs);
    return Stream.concat(
            Stream.of(first),
            request.getOtherDestinationsList().stream()
                .map(
                    other ->
                        first.createDestination(
                            new IncarnationId(other.getIncarnation()),
                            other.getStorageUrl(),
                            startTs)))
        .toList();
  }

  private TaskSpec createSpec(StartTaskRequest request, long startTs) {
    boolean choosesIntervals = request.getHasDefaultInterval();
    return new TaskSpec(
        new TaskName(request.getName()),
        new IncarnationId(request.getIncarnation()),
        request.getStorageUrl(),
        startTs,
        context.sourceStore().extendTaskRanges(KeyRanges.fromMessages(request.getRangesList())),
        choosesIntervals
            ? TaskSpec.chooseFlushInterval(context.getNodes().size())
            : Duration.ofMillis(request.getFlushIntervalMillis()),
        request.hasRetentionMillis() ? Duration.ofMillis(request.getRetentionMillis()) : null,
        request.hasEncryptionKeysetPath() ? request.getEncryptionKeysetPath() : null,
        choosesIntervals ? TaskSpec.DEFAULT_IDLE_FLUSH_INTERVAL : null);
  }

  /**
   * Reports a refusal as bad input. After any other failure, the client retries until its timeout.
   */
  private static Optional<String> probeStorage(TaskStorage storage) {
    try {
      return ConditionalWriteProbe.checkStorage(
          storage.store(), storage.getLayout().getRootDirectory());
    } catch (TidemarkException e) {
      String message =
          "cannot use storage %s: %s".formatted(storage.spec().storageUrl(), e.getMessage());
      throw e instanceof UnavailableException
          ? new UnavailableException(message, e)
          : new InvalidInputException(message, e);
    }
  }

  /**
   * Marks the object of a registration that lost a race as removed. If this fails, the object stays
   * unpublished, and restore ignores it.
   */
  private void abandonCheckpoint(CheckpointStore store, TaskDescriptor task) {
    var owner = new Owner(context.name(), UNELECTED_EPOCH);
    store.applyTransition(new Transition.Claim(task.incarnation(), owner, task.clusterId()));
    store.applyTransition(
        new Transition.ChangeLifecycle(
            task.incarnation(), owner, new Lifecycle(CheckpointState.REMOVED, 1)));
  }
}
