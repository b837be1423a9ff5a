import java.util.*; import java.nio.file.*; import tessera.index.*; import tessera.index.text.*; import java.util.function.*;
public class Dump {
  static String t(Supplier<Object> s){ try{return String.valueOf(s.get());}catch(Throwable e){return "EX "+e;} }
  static Object marks(String text,Language lang,Analysis an,int z){ try {
    var all=new WordOffsets(text,10200,lang,an); var words=new ArrayList<>(new TreeSet<>(all.words())); var out=new StringBuilder();
    for(String w:words.subList(0,Math.min(40,words.size()))){ WordOffsets o=all;
      try { Class<?> c=Class.forName("tessera.index.text.SoughtWords"); Object s=c.getConstructor().newInstance(); c.getMethod("add",String.class).invoke(s,w);
        o=WordOffsets.class.getConstructor(String.class,int.class,Language.class,Analysis.class,c).newInstance(text,10200,lang,an,s);} catch(ClassNotFoundException e){}
      out.append(w).append(o.charsOf(o.spansOf(w)).toString().replace(" ","")); }
    return out; } catch(ReflectiveOperationException e){throw new RuntimeException(e);} }
  public static void main(String[] a) throws Exception {
    var out=new java.io.PrintWriter(a[1],"UTF-8"); int n=0;
    for(String line:Files.readAllLines(Path.of(a[0]))){ n++;
      var j=Json.read(line.getBytes()); String text=j.get(0).asString(), q=j.get(1).asString(), code=j.get(2).asString();
      Language l=Arrays.stream(Language.values()).filter(x->x.stemMark().equals("~"+code+"0")).findFirst().orElse(null);
      int v=n%8==0?1+(n/8)%5:6; Language lang=v<3?null:l;
      Analysis an=new Analysis(v,lang==null?List.of():List.of(lang));
      String second=j.path(3).asString(""); var vals=second.isEmpty()?List.of(new TextPattern.Value(text,lang)):List.of(new TextPattern.Value(text,lang),new TextPattern.Value(second,lang));
      Map<String,Supplier<Object>> m=new LinkedHashMap<>();
      m.put("index",()->{var s=new TreeSet<String>(); an.indexWords(text,lang,w->s.add(w.utf8ToString())); return s;});
      m.put("tokens",()->Tokens.of(an.shown(text)));
      m.put("parse",()->{var p=an.parse(q,false); return p.words()+" "+p.alternatives()+p.fallbacks();});
      m.put("prefix",()->{var p=an.parse(q,true); return p.toString().replaceAll("@[0-9a-f]+","");});
      m.put("guess",()->v<2?"":new TreeSet<>(WordGuesses.of(an.parse(q,false),an,WordGuesses.Sieve.NONE).stream().map(Object::toString).toList()).toString().hashCode());
      m.put("written",()->WrittenWord.allIn(text,Tokens::of));
      m.put("marks",()->marks(text,lang,an,0)); 
      m.put("words",()->TextPattern.ofWords(q,an).isIn(vals));
      m.put("guessed",()->TextPattern.ofGuessedWords(q,an).isIn(vals));
      m.put("certain",()->TextPattern.ofCertainWords(q,an).isIn(vals));
      for(Presence p:Presence.values()) if(p!=Presence.ABSENT) m.put("phrase"+p,()->TextPattern.ofPhrase(q,p,v).isIn(vals));
      for(var e:m.entrySet()) out.println(n+"\t"+e.getKey()+"\t"+t(e.getValue()).replaceAll("[\n\r]"," "));
      if(n%500==0) out.flush();
    }
    out.close();
  }
}
