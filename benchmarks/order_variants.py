"""run.py KEY=VAL... -- variant variant ; variant = a=1,b=2"""
import os, sys, math, gc, time
from collections import Counter, defaultdict
from functools import partial
from pathlib import Path
from random import Random
from tempfile import TemporaryDirectory
import benchmarks.latency_model as m
from dejima.verification.bench.pauses import *
from dejima.verification.bench.parameters import *
from dejima.protocol.sequencer.ordering import TimestampOrder
try:
    from dejima.v import V
except ImportError:
    V = {}
i = sys.argv.index("--")
O = dict(rate=1500, dur=4, seed=0, apps=4, disp=2, fleets=16, hot=8, job=0, steal=0, pauses=0, par=4, cpu=1)
O.update({k: float(v) for k, v in (a.split("=") for a in sys.argv[1:i])})
m.WARMUP_SECONDS = 1.5
for k in m.COST_SECONDS:
    if k != "pause": m.COST_SECONDS[k] *= O["cpu"]
P = GimletParameters(scale=0.02, rides_per_vehicle=1, app_count=int(O["apps"]), dispatcher_count=int(O["disp"]), fleet_count=int(O["fleets"]), hot_origin_count=int(O["hot"]))
with TemporaryDirectory() as name:
    m.generate_directory(P, Path(name))
    model = m.Model(Path(name), int(O["seed"]))
if O["job"]:  # results of jobs arrive later, as from PostgreSQL
    class Ev(list):
        pass
    def _run_pass(self):
        self._is_running, now = True, m.START_TIME + self._scheduler.now
        if (s := self._resume_time - self._scheduler.now) > 1e-9:
            return self._scheduler.schedule(s, self._run_pass)
        events, self._events = self._events, []
        for h in events: h(now)
        effects = self.node.poll(now)
        w = self.work.copy()
        for job, cb in effects.jobs:
            r = self.database.run_job(job)
            d = O["job"] / 1000 * (0.5 + self._model.draw_delay(0.5)) if type(job).__name__ in ("RunTrials", "Apply") else 0
            self._scheduler.schedule(d, self.add_event, partial(self.node.handle_result, cb, r))
        self.work.update({"pass": 1}, event=len(events), frame=len(effects.messages), sync=effects.needs_sync)
        s = sum(m.COST_SECONDS[k] * c for k, c in self.work.items()); self.work.clear()
        self.busy_seconds += s
        if self._model.random.random() < s * m.STALLS_PER_BUSY_SECOND: s += self._model.draw_delay(m.STALL_SECONDS)
        if self._model.random.random() < s * O["steal"]: s += self._model.draw_delay(0.025)
        self._scheduler.schedule(s, self._finish_pass, effects)
    m.Machine._run_pass = _run_pass
waits = defaultdict(list); dec = {}
a, t = TimestampOrder.add_decision, TimestampOrder.take_ready
def add(self, i, ts): dec[id(self), i] = model.scheduler.now; a(self, i, ts)
def take(self):
    r = t(self)
    for _, i in r: waits[self._roster.name.split("_")[0]].append(model.scheduler.now - dec.pop((id(self), i), model.scheduler.now))
    return r
TimestampOrder.add_decision, TimestampOrder.take_ready = add, take
def pc(l, r): l = sorted(l); return 1000 * l[len(l) * r // 100] if l else 0
if os.environ.get("TURNS"):
    from dejima.protocol.contention.turn_queue import TurnQueue as Q
    def wrap(n):
        f = getattr(Q, n)
        def g(self, a, *r):
            p = a.participation
            print(f"{model.scheduler.now:.3f} {self._roster.name} {n} age {1000*(self._clock.now-p.start_time):.0f} n={len(p.transactions)} probes={len(p.header.batch.probes)} wait={len(self._waiting)} {str(r)[:150]}")
            return f(self, a, *r)
        setattr(Q, n, g)
    wrap("handle_commit"); wrap("handle_abort")
def why(s, p):
    ph = "pre" if s.start_time < p.at_seconds + .03 else "post" if s.end_time > p.end_seconds else "mid"
    t = getattr(s, "tl", None)
    if not t or len(t) < 5: return ph + " ?"
    d = {"retry": t[1] - t[0] + .015, "decide": t[2] - t[1] - .02, "apply": t[4] - t[2]}
    return ph + " " + max(d, key=d.get)
def run(v):
    V.update({k: float(x) for k, x in (a.split("=") for a in v.split(",") if "=" in a)})
    for k, x in V.items():
        if "." in k:
            mod, n = k.split("."); setattr(next(y for z, y in sys.modules.items() if z.startswith("dejima.protocol") and z.endswith("." + mod)), n, type(getattr(next(y for z, y in sys.modules.items() if z.startswith("dejima.protocol") and z.endswith("." + mod)), n))(x))
    model.message_counts.clear(); t0 = time.process_time(); out = []
    pauses = []
    if O["pauses"]:
        R = Random(1 + O["seed"]); peers = [n for n in model.machines if not n.startswith("wit")]; R.shuffle(peers)
        if O["pauses"] == 2: peers = os.environ.get("PEERS", "").split() or "app_1 fleet_1 airport_1 dispatcher_1 fleet_3 app_2 fleet_9 app_3 fleet_5 dispatcher_2".split()
        for s in range(int(O["dur"])):
            d = R.uniform(.05, .5); pauses.append(FaultWindow(peers[s % len(peers)], s + R.uniform(0, .5), d))
            model.scheduler.schedule(m.WARMUP_SECONDS + pauses[-1].at_seconds, model.machines[pauses[-1].node].pause_for, d)
    slow = next((k[5:] for k in V if k.startswith(("link_", "sync_"))), None)
    if slow:
        from argparse import Namespace as N
        model.scheduler.schedule(m.WARMUP_SECONDS + 1, model.machines[slow].start_fault, N(slow_sync_ms=V.get("sync_" + slow, .5), slow_link_ms=V.get("link_" + slow, 0), pause_seconds=0))
    S = m.run_load(model, m.create_workload(P, m.Shard(0, 1), int(O["seed"])), O["rate"], O["dur"])
    g = defaultdict(list)
    for s in S:
        c = s.operation.latency_class.value
        if c != "local" and slow not in s.operation.route and not (pauses and list_relations(s.start_time, s.operation.route, pauses) == ["needing"]): g[c].append(s)
    for c in ("standard", "hot"):
        if g[c]: out.append(f"{c} " + "/".join(f"{m.compute_percentile(g[c], r):.1f}" for r in (50, 90, 99)))
    out += [f"{k[:4]} {pc(waits[k], 50):.1f}/{pc(waits[k], 99):.0f}" for k in ("dispatcher", "app")]
    C = Counter()
    for x in model.machines.values():
        if isinstance(x.node, m.Peer): C.update(x.node.get_status(0).counters)
    mc = model.message_counts
    out.append(f"att {C['committed_attempts']} ab {C['aborted_attempts']} seals {C['seals']} early {C['early_seals']} sealed {C['sealed_attempts']} coal {C['coalesced_writes']} turns {C['turns']} FR {mc['FloorRequest']} F {mc['Floor']} all {mc.total()} busy {max(x.busy_seconds for x in model.machines.values())/(O['dur']+1):.2f} cpu {time.process_time()-t0:.0f}")
    print(f"{v:28}", " | ".join(out), flush=True)
    if os.environ.get("HOT"):
        print([(round(s.start_time, 2), [round(1000 * (b - a)) for a, b in zip(s.tl, s.tl[1:])]) for s in sorted(g["hot"], key=lambda s: s.start_time - s.end_time)[:30:5] if s.tl], {k: v for k, v in C.items()})
    for p in pauses if os.environ.get("DETAIL") else ():
        l = [s for s in g["standard"] if p.at_seconds - .05 < s.start_time < p.end_seconds + .25]
        print(f"    {p.node} {p.duration_seconds:.2f} n={len(l)}", *(f"{m.compute_percentile(l, r):.0f}" for r in (50, 90, 99)), dict(Counter(why(s, p) for s in l if s.end_time - s.start_time > float(os.environ["DETAIL"]))), flush=True)
gc.freeze(); n = 0
for v in sys.argv[i + 1:]:
    if n >= O["par"]: os.wait(); n -= 1
    if not os.fork():
        try: run(v)
        except BaseException:
            import traceback; traceback.print_exc()
        os._exit(0)
    n += 1
for _ in range(n): os.wait()
