import java.nio.file.*; import java.util.*; import java.util.concurrent.atomic.*;
import org.apache.lucene.util.BytesRefBuilder; import tessera.index.*; import tessera.index.search.*; import tessera.index.search.request.*;
/** Race STORE COPY REQUESTS THREADS OUT: the digest of each answer. Neighbouring requests run at once. */
public class Race { public static void main(String[] a) throws Exception {
  var p=new Player(Path.of(a[0]),Path.of(a[1])); var lines=Files.readAllLines(Path.of(a[2])); String[] out=new String[lines.size()]; var next=new AtomicInteger(); boolean on=!a[3].equals("1");
  var ts=new ArrayList<Thread>();
  for(int t=0;t<Integer.parseInt(a[3]);t++) ts.add(Thread.ofPlatform().start(()->{ var s=new Searcher(); var b=new BytesRefBuilder();
    for(int n;(n=next.getAndIncrement())<out.length;){ b.clear(); byte[] body=lines.get(n).getBytes();
      try{ s.search(p.view,SearchRequest.parse(on?SearchJson.read(body):Json.read(body),p.view.schema()),null,()->{},b); out[n]=b.length()+" "+b.get().utf8ToString().hashCode(); }catch(Refusal r){out[n]="R "+r;}catch(Throwable e){out[n]="EX "+e; e.printStackTrace();} } }));
  for(var t:ts)t.join(); Files.write(Path.of(a[4]),List.of(out)); System.exit(0);} }
